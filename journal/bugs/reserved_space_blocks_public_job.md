# reserved_space_blocks_public_job

**Found by** a tester of the fixes, a model. **Open.** 0.3.0 does not have it.

**How it showed.** A private product of 140 MB was partly stored on a disk of 200 MB. The fleet fell below 2T + 1, and the coordinator restarted. A job with public
weights and a product of 90 MB then failed at its deadline on idle workers. Its error names the disk space.

**Cause.** Since stopped_job_loses_disk_space, a job that waits for workers keeps its reservation until its deadline.

**Why it is open.** The disk holds one of the two products, and the leader cannot know whether the workers will return. Releasing the reservation at a preemption
was tried: an outage of 6 s then failed the older job (`preemption_gives_away_disk_space`). Releasing it only to a public job was not tried, and would do the same.

**Test.** `test_disk_reservation_of_a_job_that_lacks_workers_*` in `tests/coordinator/test_admission.py`, a strict xfail.
