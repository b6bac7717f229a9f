# Remote HDF5 read a local file

**Found by** a tester, a model.

**Symptom.** A remote file with external storage was scored from a file of that name in the client's working directory, with exit status 0.

[lead_hdf5_external_storage](lead_hdf5_external_storage.md) has the cause, the fix and the tests.
