# column_major_npz_quadratic_time

**Found by** the files tester, a model. Compressed column-major arrays of 128, 256 and 512 MiB took 0.7, 2.9 and 8.5 s.

**Cause.** Each block of rows seeks back to the first column, and `zipfile` then reads the member from its start.

**Fix.** A member of more than one block is first copied to an unnamed temporary file. The same arrays take 0.3, 0.8 and 1.3 s (one run each). It
costs their size in `TMPDIR`.

**Test.** tests/formats/test_container_storage.py::test_column_major_npz_is_read_once.
