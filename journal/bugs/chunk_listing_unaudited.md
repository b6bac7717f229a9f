# An operator could list chunk IDs with no audit event

**Found by** reading the code, by a model.

**Symptom.** `POST /v1/copies` gave an operator the IDs of a matrix's chunks, which are all that a read needs.

**Cause.** The route had the default role, although only coordinators call it.

**Fix.** An operator's listing is audited as a read of each matrix or product, and omits all other owners, such as stored masks.
The first fix closed the route to clients, which broke the promise that documented routes stay compatible.

**Test.** `test_operator_lists_chunk_files_only_with_an_audit_event` in `tests/deploy/test_fleet_changes.py`.
