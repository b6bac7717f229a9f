# A retired coordinator rejoined etcd while it was erased

**Found by** the operator tester, a model.

**Symptom.** etcd's leader crashed just after the removal. The retired member became a voter again, and stopping it
ended the quorum for good.

**Cause.** Its supervisor added the member again whenever fewer than three others were healthy. Nothing recorded the
removal.

**Fix.** The retirement's record gets `is_member_removed` before the member is removed, and a supervisor that reads it
ends. `can_stop` requires that field. A cancellation deletes the record.

**Same mistake.** `can_stop` now follows the record, after which the supervisor creates no further log, so it has at
most its last deletion left when the erasure starts.

**Tests.** `tests/metadata/test_etcd_damage.py::test_removed_member_does_not_rejoin_while_another_is_down`.
