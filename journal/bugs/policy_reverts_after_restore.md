# A returning coordinator lowered T after a restore

**Found by** the operator tester, a model.

**Symptom.** T went from 30 to 2 with no audit event, when a coordinator started that had missed `set-policy`.

**Cause.** A policy from a configuration had the time 0, so every saved file seemed newer and replaced it.

**Fix.** A policy records when it was taken from a configuration or a backup, whose age is unknown. A file replaces it only
with a change from after that time. Otherwise the stricter value of each setting applies, and every change is audited.
Never weakening from a file was rejected, because an operator's lower T must also survive an old data directory.

**Same mistake.** A lost etcd without a restore, the entropy device and the holder ratio take the same merge.

**Tests.** The first four in `tests/deploy/test_access_merges.py`.
