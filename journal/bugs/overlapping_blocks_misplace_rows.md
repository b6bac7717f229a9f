# A stream would have misplaced the rows of overlapping blocks

**Found by** a tester, a model, by reading. It was latent: by reading, no cluster lists such blocks. A leader accepts only the blocks of a job's present run, and forgets them when that run stops. Each reply replaces the client's whole list, and each scheduler starts its block IDs at a random value.

**Symptom.** With a written list of two plans' blocks, a stream yielded up to 28 rows for a product of 12.

**Cause.** The stream advanced to the end of its first range, which with overlaps was not the range that it had read.

**Fix.** It advances to the end of the range whose rows it yields.

**Test.** `test_blocks_with_overlapping_rows_misplace_no_row` in `tests/client/test_block_reader.py`.
