# netcdf_string_coordinate_segfault

**Found by** a tester, a model, at 1fdb7a5. **Open in part.**

**Symptom.** The client got SIGSEGV on a netCDF 4 file with a coordinate of variable-length text that was open twice: in several threads, in the caller, or in the reader of a refused call.

**Cause.** The crash is in h5py's read of the creation properties, for the check of external files. [A fix](label_option_renames_container.md) caused the last case, by keeping the vector open.

**Fix.** That comparison now keeps only the labels, and reads no creation properties of such text. Doing so for all labels ended the other two crashes in the tester's copy, but skips their checks, and was not kept.

**Test.** `test_reader_keeps_no_replaced_vector_open` in `tests/client/test_ambiguous_labels.py` checks what the reader keeps, and not the crash. The open cases have no test, since a memory error need not crash every time.
