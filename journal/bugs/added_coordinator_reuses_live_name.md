# added_coordinator_reuses_live_name

**Found by** a tester, a model, at 8e9fecd. **Open.**

**Symptom.** `coordinator add` from a copy of the cluster directory that predates the previous addition repeats its name. The new process registered 438 times in 12 s. No data was lost.

**Cause.** A registration overwrites a live one of that name at another endpoint.

**Fix.** None was tried.

**Test.** An expected failure in `tests/metadata/test_membership.py`.
