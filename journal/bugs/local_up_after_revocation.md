# `cluster up` failed after the client `operator` was revoked

**Found by** the operator tester, a model.

**Symptom.** Every start ended with "certificate ... is revoked".

**Cause.** The start always used `clients/operator`.

**Fix.** It enrolls the operator `local-operator-N` once, uses that, and prints its profile. Whoever can start the
cluster holds the authority's key, so this grants nothing. Using another operator's credential was rejected, because the
audit trail would name that user.

**Test.** `test_cluster_opens_after_its_operator_is_revoked` in `tests/deploy/test_local_reopening.py`.
