# A resumed memory snapshot hid lost changes of access (K26)

**Found by** the author of the access version, a model, by reading.

**Symptom.** The resumed process kept its writer ID, so its next version seemed to include the lost ones.

**Fix.** A writer takes a new ID after a pause of a minute, by its wall clock. A new ID for every minute was [rejected earlier](../access-version.md), because 128 IDs would cover only two hours of churn.
A busy writer now keeps its ID, and the history holds 512.

**Limits.** A loss stays hidden only if both the lost change and the resumed process's first one come within a minute of the last change in the snapshot. That needs a clock that went back too, and such a process cannot tell the two histories apart.
A version still carries only the last 32 revoked clients. An older one that was lost gets 503 like everybody, until the operator repeats it. A plain HTTP client that returns no version reports nothing.

**Test.** `test_change_after_a_resumed_memory_snapshot_hides_no_loss` in `tests/coordinator/test_access_history.py`.
