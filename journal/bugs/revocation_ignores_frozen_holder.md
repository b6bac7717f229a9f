# A revocation within a silent peer's lease stranded chunks

**Found by** the tester of the operator's tools, a model.

**Symptom.** One of four coordinators was frozen, another was revoked at once, and 6 of 40 chunks had no readable copy.

**Cause.** The check trusted `under_replicated_count`, which counts a silent holder's copies until its lease expires.

**Fix.** It also refuses while another holder does not answer.

**Test.** `test_conflicts_of_a_revocation` in `tests/deploy/test_coordinator_revocation.py`.
