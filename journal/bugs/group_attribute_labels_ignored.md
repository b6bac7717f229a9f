# group_attribute_labels_ignored

**Found by** the scores tester, a model. Feature names in an attribute of the HDF5 file or Zarr group were ignored, and weights were matched by
position.

**Cause.** Only the array's own attributes were collected, and an open dataset got no other members.

**Fix.** The attributes of every group count, for both axes and both sides. An open dataset or array gets the members of its file.

**Test.** tests/formats/test_container_labels.py::test_attributes_of_groups_are_labels.
