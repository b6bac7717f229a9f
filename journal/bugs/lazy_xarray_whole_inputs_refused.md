# lazy_xarray_whole_inputs_refused

**Found by** the second files tester, a model. A lazy Dataset with a site indicator, and `_Unsigned` bytes with a range, were refused. A
regression of lazy_data_array_skips_storage_checks.

**Cause.** In one dimension each absent chunk counted as empty rows, and the range was compared with signed bytes.

**Fix.** A vector has no empty rows, and the comparison is unsigned. A lost chunk of a variable of ones now reads as 0: it has the files of
an indicator. Not changed: a measurement that is NaN in exactly one whole chunk is refused, since a lost chunk looks the same.

**Test.** tests/formats/test_container_storage.py::test_lazy_dataset_with_a_site_indicator_is_read, and the next.
