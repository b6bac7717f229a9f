# Concurrent batches of equal inputs pair their parts

**Found by** a tester, a model, who saw it once. **Open.** No score is affected.

**Symptom.** A batch whose directory is complete shows as `incomplete`, and its shared cohorts can stay for 7 days.

**Reproduction.** Three batches of three parts each ran at once, with one name and random delays. With different values, 0 of 16 rounds showed it. With equal values and a directory for each batch, 5 of 8 did.

**Cause.** Parts with equal content may have directories of their own. So part 1 in directory B joins part 0 in directory A. When A's own part 1 arrives, that index is taken by a running part, and it starts another batch.

**Attempt.** A part joined another directory's batch only if neither had a sibling in its own directory. That left 1 of 8 rounds, and breaks a batch with two parts on one machine and a third on another. It was undone.
No rule at a part's first report can work: A0 and B1 send the same reports whether they are one batch or two. A fix must move a running part to another batch, with its jobs and the names of its shared matrices.
A `batch_id` or a `name` for each batch avoids it.

**Test.** `test_complete_directory_succeeds_beside_a_running_batch_of_equal_inputs` in `tests/cli/test_batch_identity.py`, an expected failure.
