# zarr_shard_hides_absent_chunks

**Found by** the tester of the format fixes, a model. Unwritten chunks within a shard were scored as zeros, also in the release.

**Cause.** Only the shards were listed.

**Fix.** Each shard's index is read, and its absent chunks get the check of any others. That costs one ranged read for each shard.

**Test.** tests/formats/test_container_labels.py::test_chunk_that_is_absent_from_a_shard_is_refused.
