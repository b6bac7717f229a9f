# moved_outputs_fail_part_as_concurrent

**Found by** a tester, a model, at 1d95867. [A fix](stale_lease_disables_aborts.md) caused it.

**Symptom.** While a loader moved earlier outputs away, a part failed with "another privmm process runs this part".

**Cause.** The second check of complete outputs took an absent one for another run's write, three times in a row.

**Fix.** Without another lease of this part, that check detects only replaced outputs.

**Test.** `test_part_runs_while_its_earlier_outputs_are_moved_away` in `tests/cli/test_batch_arbitration.py`.
