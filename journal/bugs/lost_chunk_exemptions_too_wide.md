# lost_chunk_exemptions_too_wide

**Found by** the second files tester, a model. A lost Zarr chunk of years, or of one patient's answers from 1 to 5, was scored as 0. 0.3.0
refused both.

**Cause.** Any constant counted as a site's code, and any row of whole numbers from 1 as counts.

**Fix.** Codes must start at 1, and a row of several counts needs a stored zero in its columns. Cost: a whole array whose codes are 0, 2, 5
by chunk is refused, as in 0.3.0.

**Test.** tests/formats/test_container_storage.py::test_lost_chunk_of_whole_numbers_is_refused.
