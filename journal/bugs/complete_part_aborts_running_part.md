# complete_part_aborts_running_part

**Found by** a tester, a model, at 1d95867.

**Symptom.** A complete part was rerun with the old models while a part with the new ones uploaded the same output to S3. That upload was aborted, and its part failed with an S3 error.

**Cause.** An abort cannot tell a suspended writer from a running one. [A fix](stale_lease_disables_aborts.md) extended the aborts to `--local`.

**Fix.** None was tried. The earlier fix stays, because its bug left old scores after a successful rerun.

**Fixed** by the [explicit identity of runs](../run-identity.md). A lease lists its files, so the complete part finds the running one, and is refused.

**Test.** `tests/cli/test_batch_arbitration.py`: `test_complete_part_leaves_the_upload_of_a_running_part_with_other_models`.
