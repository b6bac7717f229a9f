# virtual_mappings_recount_chunks

**Found by** the second files tester, a model. A virtual dataset of selected rows took time in proportion to mappings x chunks. A regression
of virtual_source_storage_unchecked.

**Cause.** Each mapping scanned its source's chunk index.

**Fix.** Each source is scanned once.

**Test.** tests/formats/test_container_storage.py::test_source_of_many_virtual_mappings_is_scanned_once.
