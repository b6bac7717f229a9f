# An operator could list chunk IDs with no audit event

**Found by** reading the code, by a model.

**Symptom.** `POST /v1/copies` gave an operator the IDs of a matrix's chunks, which are all that a read needs.

**Cause.** The route had the default role, although only coordinators call it.

**Fix.** It needs the coordinator role.

**Test.** `test_chunk_files_are_listed_only_for_coordinators` in `tests/deploy/test_fleet_changes.py`.
