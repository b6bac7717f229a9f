# reserved_space_blocks_public_job

**Found by** a tester of the fixes, a model. The fix of stopped_job_loses_disk_space caused it.

**How it showed.** A private product of 140 MB was partly stored on a disk of 200 MB. The fleet fell below 2T + 1, and the coordinator restarted. A job with public
weights and a product of 90 MB then failed at its deadline on idle workers.

**Cause.** A job that waited for workers kept its reservation until its deadline. Releasing it at a preemption had been tried: an outage of 6 s then failed
the older job (`preemption_gives_away_disk_space`).

**Fix.** One invariant replaces the separate rules that ended a reservation: *the disks hold all that the advancing jobs have yet to store*.

- A job is blocked while it lacks workers, keeps failing, or no longer fits (`control/blocked_jobs.py`). It keeps its reservation.
- After 30 s, a job that can run may use that space. A job past half of its deadline may do so at once.
- Once a second, the leader compares the advancing jobs with the disks. If they exceed those by 5%, the oldest that fit continue, and the others are suspended.
  So a job whose outage ends gets its space back, as far as the borrower has not filled it.

**Limits.** The disk holds one of the two products, and the leader cannot know whether an outage will end. After a longer one, the older job may therefore wait
for the borrower's deletion. The blocks that a job has stored, or was writing when it stopped, stay until it ends.

**Cost.** While stored products of over 1 MiB are unfinished, the leader asks its peers for their space every 10 s, and every second once they take a sixteenth of it.
A job behind a failing one waits 30 s for its space, where it waited for two retries.

**Tests.** `tests/coordinator/test_disk_reservations.py`. Its last test checks the invariant under random submissions, outages, unreadable inputs and disk sizes.
