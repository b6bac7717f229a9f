# `client_memory` does not bound the download of a stored product

**Found by** a model that read the manual. **Open.**

**Symptom.** A stored product is read in blocks of up to 256 MiB, three ahead, whatever `client_memory` is. Row IDs and Parquet metadata are not counted either.

**Cause.** Only streamed products and writers draw on that budget.

No fix has been attempted. Lower blocks would [download each chunk more often](wide_product_chunks_read_repeatedly.md), so that bug comes first.

**Test.** `test_download_of_a_stored_product_fits_client_memory` in `tests/client/test_limits_and_races.py`, an expected failure.
