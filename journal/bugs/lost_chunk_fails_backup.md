# One lost chunk failed a whole backup (K95)

**Found by** an earlier tester, a model, once. The new test repeats it on 0.4.0.

**Symptom.** With SQLite, one corrupt chunk made every backup fail, and the error named only the chunk's ID.

**Cause.** A backup was all or nothing, so one lost matrix left all others without a backup.

**Fix.** A chunk is lost if all its holders, and every other coordinator, answer twice that they have no intact copy. The backup then omits its matrix or job, and the jobs that cannot do without it.
It is complete otherwise, and the command names what it omits and exits with 1. Silence still fails the backup.

**Test.** `test_backup_saves_everything_but_what_needs_a_lost_chunk` in `tests/deploy/test_last_copies_in_processes.py`.
