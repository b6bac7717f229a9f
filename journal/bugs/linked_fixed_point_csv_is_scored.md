# linked_fixed_point_csv_is_scored

**Found by** the files tester, a model. A fixed-point CSV behind a symbolic link was scored as plain integers.

**Cause.** Its metadata file was looked for only beside the link.

**Fix.** It is looked for beside the target too.

**Test.** tests/formats/test_metadata_files.py::test_link_has_the_scale_of_its_target.
