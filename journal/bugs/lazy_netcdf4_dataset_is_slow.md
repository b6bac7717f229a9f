# lazy_netcdf4_dataset_is_slow

**Found by** the second files tester, a model. A lazy Dataset of 1,000 variables took 14.8 s, against 2.3 s in 0.2.0 and 1.4 s in 0.3.0. A
regression of lazy_data_array_skips_storage_checks.

**Cause.** h5py opened and closed the file for each variable.

**Fix.** It opens it once. Without xarray's cache, `to_pandas` also read each variable four times, and now once: 0.74 s of CPU for a pass over 1,000
variables of 2,000 rows, against 1.4 s before and 0.45 s in 0.2.0.

**Cost.** With the cache, opening and reading take 0.86 s, against 0.26 s in 0.2.0. The difference, about 0.6 ms for each variable, reads its attributes
and its allocated chunks, and checks its cells. Without that, unwritten cells would be scored.

**Test.** tests/formats/test_container_storage.py: `test_netcdf4_file_is_opened_once_for_all_variables` and `test_each_variable_of_a_lazy_dataset_is_read_once`.
