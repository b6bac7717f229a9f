# moved_csv_outputs_fail_part_as_concurrent

**Found by** a tester, a model, at 262540e.

**Symptom.** A part [still failed](moved_outputs_fail_part_as_concurrent.md) while a loader moved fixed-point CSV outputs away.

**Cause.** An output whose metadata file went first counted as replaced.

**Fix.** It does not, if its version and digest match its record.

**Test.** `test_part_runs_while_the_metadata_of_its_earlier_outputs_is_moved_away` in `tests/cli/test_batch_arbitration.py`.
