# lead_hdf5_external_links

**Found by** a tester, a model, as a lead. Feature names behind an external link were ignored, so weights were matched by position.

**Cause.** HDF5's `visit` follows no link.

**Fix.** The targets of a file's external links are searched for labels. A link that cannot be read refuses a matrix that lacks labels, until
`column_names` and `row_ids` are set. A soft link adds nothing, since its target is visited anyway.

**Test.** tests/formats/test_container_labels.py::test_labels_behind_an_external_link.
