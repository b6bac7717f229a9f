# restarted_part_aborts_other_part

**Found by** a tester, a model, at 445f3ae. [A fix](lead_takeover_remnants.md) caused it.

**Symptom.** A killed part was restarted without one cohort, and deleted the temporary file of a running part, which failed with `[Errno 2]`.

**Cause.** A takeover aborted the writes of all recorded outputs outside its plan, although it revoked only its own part's lease.

**Fix.** It leaves those writes while a part without common outputs has a lease.

**Regression.** The earlier bug returned in that case: a suspended part could replace an output that its takeover lacked. [A later fix](stale_lease_disables_aborts.md) defers those aborts to the next run.

**Test.** `test_takeover_leaves_the_uploads_of_a_running_part_with_other_inputs` in `tests/cli/test_batch_arbitration.py`.
