# One coordinator's crash failed a large upload

**Found by** the core tester, a model.

**Symptom.** At 100 Mbit/s, a coordinator was killed when 90% of 1 GB was stored. The commit timed out after 30 s, and the client deleted the upload.

**Cause.** The commit copied two thirds of the matrix inside one request, whose timeout ignored the size and the progress. Its hedged attempts copied the same chunks in the same order.

**Fix.** After 8 s of copying, a commit with a request ID answers 503 with the count of chunks that lack a copy. The client's timeout starts again whenever that count falls. Attempts copy in a random order.
The same upload now succeeds, 64 s after the kill. Batches and reordered copies use the same commit.

**Test.** `test_timeout_of_a_commit_starts_again_with_each_copy` in `tests/api/test_commit_copies.py`.
