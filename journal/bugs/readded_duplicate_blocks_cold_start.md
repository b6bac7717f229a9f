# readded_duplicate_blocks_cold_start

**Found by** a tester, a model, at 445f3ae. **Open in part.**

**Symptom.** A [refused duplicate](added_coordinator_reuses_live_name.md) was added again with `--name`, as its error advised. A later cold start waited for the first coordinator of that name, which was running.

**Cause.** The restored `cluster.json` keeps the name at the duplicate's address, and a configured URL overrides a recorded one.

**Change.** The error and the manual say to delete that entry first. With that step, the tester's script passes. The script as written still fails, since no command removes the entry.

**Test.** `test_readded_duplicate_polls_the_original_at_a_cold_start` in `tests/deploy/test_coordinator_starts.py` checks the URL that a cold start waits for, and starts no process. It passes if the entry is deleted, and is a strict xfail otherwise.
