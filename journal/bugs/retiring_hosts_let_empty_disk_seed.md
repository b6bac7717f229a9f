# Draining hosts let one empty disk replace the store

**Found by** the tester of the operator's tools, a model.

**Symptom.** After a power loss during two retirements, and one lost disk, the cluster served 0 of 10 matrices.

**Cause.** A removed member deletes its log, and then looked like a first start.

**Fix.** It leaves `etcd/removed/`, which ranks above an empty disk and never leads. Reporting an unreadable log was tried first: members that still listed it then waited for `recover`.

**Tests.** `test_removed_member_does_not_rejoin_while_another_is_down` and `test_empty_disk_does_not_seed_beside_a_removed_member` in `tests/metadata/`.
