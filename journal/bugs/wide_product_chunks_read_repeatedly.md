# A wide product's download grows with the square of its width

**Found by** a tester, a model, on 0.4.0.

**Symptom.** A product of 100 x 3,000,000 has 858 MiB of chunks, and its blocks downloaded 8,583 MiB.
A streamed product had the same fault at ordinary widths: with three column groups of 1,332, each chunk was read twice.

**Cause.** A block of rows is lower than a chunk, and each block downloaded the whole chunk.

**Fix.** Both readers request only the rectangle that they need, and verify that frame's own checksum. A shard now also cuts the chunks that it holds for a consumer.
A coordinator still reads and verifies the whole file for each request, from its page cache, because a file has one checksum.

**Tests.** `test_blocks_of_a_wide_product_download_each_chunk_about_once` in `tests/client/test_limits_and_races.py` counts bytes, since the tester's wrapper of `read_frame` sees no partial read.
`test_ranges_lower_than_a_chunk_transfer_only_their_rows` in `tests/cluster/test_shared_frames.py` covers streams.
