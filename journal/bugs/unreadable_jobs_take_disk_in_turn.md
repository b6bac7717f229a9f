# unreadable_jobs_take_disk_in_turn

**Found by** the core tester, a model.

**How it showed.** The disk held one product. 40 jobs on a cohort with lost chunks kept a later, intact job at 0% for the 150 s of the test.

**Cause.** The space of a failing job went to the next in the queue, which failed too.

**Fix.** Failing jobs [lend their space](reserved_space_blocks_public_job.md), first to the jobs that share the fewest inputs with them. Once one has failed for 30 s,
further ones without a stored block lend theirs at once. The intact job took 26 s.

**Test.** `test_jobs_with_an_unreadable_input_do_not_take_the_space_in_turn` in `tests/coordinator/test_disk_reservations.py`.
