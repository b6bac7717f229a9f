# virtual_dataset_overlap_hides_gap

**Found by** the client tester, a model. Cells without a source were scored as 0, if two other mappings overlapped or an external file was truncated.

**Cause.** The sizes of the mappings were added, and external storage was not examined.

**Fix.** HDF5 computes the union of the selections. An external file must be as long as its data.

**Test.** tests/formats/test_container_labels.py::test_overlap_of_virtual_sources_hides_no_gap and test_truncated_external_file_is_refused.
