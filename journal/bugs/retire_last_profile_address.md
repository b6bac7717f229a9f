# retire_last_profile_address

**Found by** a tester, a model, at 68faa7e.

**Symptom.** The retirement of the last coordinator in the operator's profile erased it, and exited with "the cluster is unavailable". The registry and the settings kept it.

**Cause.** A client first asks for the other addresses after 10 s, and a small coordinator drains sooner.

**Fix.** `coordinator retire` asks for them first. The profile must still be updated afterwards, as documented.

**Test.** `test_last_coordinator_of_the_profile_can_be_retired` in `tests/deploy/test_coordinator_starts.py`.
