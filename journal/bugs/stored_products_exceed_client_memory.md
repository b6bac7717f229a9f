# `client_memory` does not bound the download of a stored product

**Found by** a model that read the manual. **Open for row IDs and Parquet metadata.**

**Symptom.** A stored product is read in blocks of up to 256 MiB, three ahead, whatever `client_memory` is. Row IDs and Parquet metadata are not counted either.

**Cause.** Only streamed products and writers draw on that budget.

**Fix.** The downloads of a batch divide half of `client_memory`, and each sizes its five blocks to fit, down to one row. Lower blocks cost no traffic, since [a reader requests only its rows](wide_product_chunks_read_repeatedly.md).
The frames in transit take up to 128 MiB more.

**Test.** `test_download_of_a_stored_product_fits_client_memory` in `tests/client/test_limits_and_races.py`.
