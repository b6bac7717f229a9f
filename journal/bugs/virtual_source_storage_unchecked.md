# virtual_source_storage_unchecked

**Found by** the files tester, a model. The unwritten chunks of a virtual dataset's source were scored as 0, or as its fill value -999.

**Cause.** Each source was only checked to exist and to be large enough.

**Fix.** The mapped part of each source gets the checks of a dataset. The virtual dataset inherits the packing, range and missing values on which its
sources agree. Different packing is refused, and so is a cell that only some sources would count as missing. Ranges that differ between sources are
not applied.

**Test.** tests/formats/test_container_storage.py::test_unwritten_cells_of_a_virtual_source_are_refused, and the next.
