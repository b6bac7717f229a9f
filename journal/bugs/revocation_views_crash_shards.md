# revocation_views_crash_shards

**Found by** a tester, a model, at 1cb4d04.

**Symptom.** With a month of revoked spot workers (9,300), shards and the scheduler exited 82 times during one restore, and the main process reached 2,583 MiB.

**Cause.** Each revocation record sent a view with all serials to each child, which overflowed the connection's buffer.

**Fix.** A record sends no view if the last view already shows it. The first record of a transaction still sends one at once.
In one run of the tester's script, no child exited, the main process reached 247 MiB, and the restore took 11 s, against the tester's 130.

**Test.** `tests/coordinator/test_cluster_views.py`.
