# A rerun with another part count left the old parts' jobs

**Found by** a tester, a model, on 0.4.0.

**Symptom.** Two interrupted parts were finished by a run without parts. Their 4 jobs and 4 models stayed for 7 days.

**Cause.** Each part has its own ledger, and a run deleted only the names of its own.

**Fix.** A run also deletes the jobs, matrices and spools of each ledger whose part overlaps its own. Its lease already excludes those parts, and every old part overlaps a new one. It does so at its start, which frees the fleet.

**Cost.** One more listing of jobs and matrices in each later run in that directory.

**Tests.** `test_rerun_with_another_part_count_deletes_what_the_old_parts_left` and the next in `tests/cli/test_batch_adoption.py`.
