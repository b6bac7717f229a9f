# stale_lease_disables_aborts

**Found by** a developer, a model, at 81bf8f5, from a lead about [an earlier fix](restarted_part_aborts_other_part.md). It was reproduced in process, on a mock of S3.

**Symptom.** A part was suspended during a write, and a run without that model took over. A later run found the output complete, and the suspended write then replaced it with old scores.

**Cause.** Any lease file of a part without common outputs made the takeover skip the aborts outside its plan, also a crashed or revoked run's. The takeover still deleted the lease that it had revoked, so no later run made those aborts.

**Fix.** A takeover that skips them keeps the revoked lease, and records it as unfenced. The part's next run therefore aborts the writes of its own outputs, even if they are complete. Another part's revoked lease no longer defers any abort.

**Cost.** A takeover with recorded outputs outside its plan reads the other parts' lease files. While aborts are deferred, each rerun of the part lists the uploads of its outputs. The ledger's `fenced/` entries can now be false.

**Reassigned outputs.** If a change of the models moved the output to another part, that part found it complete. With `--local` or without a cluster, it then aborted nothing.
In a directory with other parts' ledgers, it now aborts the pending writes of its own outputs, unless a later run has a lease, and checks those outputs again.
That costs a listing of uploads for each output of such a run, and in every run of a part a second check of each complete output.
49 runs of parts, on a disk and on a mock of S3, also with denied aborts or writes, have the same counts and outputs as before.

**Tests.** In `tests/cli/test_batch_arbitration.py`, the cases `held_lease`, `revoked_lease` and `reassigned_output` of `test_suspended_part_replaces_no_complete_output_that_its_takeover_lacked` fail without the fix. So does `test_reassigned_output_that_is_replaced_before_the_aborts_is_recomputed`.
`test_deferred_aborts_run_once_no_other_part_has_a_lease` checks that two kept leases do not defer each other's aborts.
