# stale_lease_disables_aborts

**Found by** a developer, a model, at 81bf8f5, from a lead about [an earlier fix](restarted_part_aborts_other_part.md). It was reproduced in process, on a mock of S3. **Open in part.**

**Symptom.** A part was suspended during a write, and a run without that model took over. A later run found the output complete, and the suspended write then replaced it with old scores.

**Cause.** Any lease file of a part without common outputs made the takeover skip the aborts outside its plan, also a crashed or revoked run's. The takeover still deleted the lease that it had revoked, so no later run made those aborts.

**Fix.** A takeover that skips them keeps the revoked lease, and records it as unfenced. The part's next run therefore aborts the writes of its own outputs, even if they are complete. Another part's revoked lease no longer defers any abort.

**Cost.** A takeover with recorded outputs outside its plan reads the other parts' lease files. While aborts are deferred, each rerun of the part lists the uploads of its outputs. The ledger's `fenced/` entries can now be false.

**Still open.** If a change of the models moves the output to another part, that part finds it complete and aborts nothing. The suspended write can then replace it, and the suspended run ends with the takeover error. No fix was tried: a takeover cannot tell that upload from one of the running part.

**Tests.** In `tests/cli/test_batch_arbitration.py`, the cases `held_lease` and `revoked_lease` of `test_suspended_part_replaces_no_complete_output_that_its_takeover_lacked` fail without the fix. Its case `reassigned_output` is a strict xfail.
`test_deferred_aborts_run_once_no_other_part_has_a_lease` checks that two kept leases do not defer each other's aborts.
