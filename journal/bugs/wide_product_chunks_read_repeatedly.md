# A wide product's download grows with the square of its width

**Found by** a tester, a model, on 0.4.0. **Open.**

**Symptom.** A product of 100 x 3,000,000 has 858 MiB of chunks, and its blocks downloaded 8,583 MiB.

**Cause.** A block of rows is lower than a chunk, and each block downloads the whole chunk.

No fix has been attempted. The data port can serve a part of a chunk, which the reader would have to request and verify.

**Test.** `test_blocks_of_a_wide_product_download_each_chunk_about_once` in `tests/client/test_limits_and_races.py`, an expected failure.
