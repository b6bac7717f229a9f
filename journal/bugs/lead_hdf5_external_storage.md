# lead_hdf5_external_storage

**Found by** a tester, a model, as a lead, and reproduced on a local cluster. A remote HDF5 file with external storage was scored from the local file
of that name. So was a local `north/a.h5` from the `values.bin` of the working directory, although it had its own beside it.

**Cause.** HDF5 opens an external file itself, and resolves a relative name in the working directory.

**Fix.** External storage needs a local path. A file beside the HDF5 file that differs from the one that HDF5 would read is refused, because a writer
may have meant either. The check for truncation now uses HDF5's prefix, which it had ignored.

**Test.** tests/formats/test_container_storage.py::test_external_file_of_another_directory_is_not_read.
