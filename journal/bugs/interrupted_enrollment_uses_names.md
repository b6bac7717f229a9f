# interrupted_enrollment_uses_names

**Found by** a tester, a model, at 8e9fecd. **Open.**

**Symptom.** After a SIGTERM in the milliseconds of the registry's commit, the name is "already enrolled" and has no certificate. `worker token` with a full standard output uses up its names too, which no test shows.

**Cause.** The interrupt is raised after the commit, and its handler deletes the staged certificates.

**Fix.** None was tried.

**Test.** An expected failure in `tests/deploy/test_registry_limits.py`.
