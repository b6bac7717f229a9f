# grid_partly_submitted

**Found by** the API tester and, as `refused_grid_leaves_jobs`, the history tester. Both are models.

**How it showed.** A model was deleted or overwritten while `submit_grid` stored a large grid. The call raised, and up to 9,858 of its 10,000 jobs stayed.

**Cause.** Above about 120 jobs, a submission is several transactions. It had no commit point, and a refusal undid nothing.

**Fix.** Such a submission tags its jobs with its request ID, and writes one `RequestRecord` last: after all jobs, or at the first refusal. Every
transaction of every attempt compares that record. If it is a refusal, whichever attempt sees it deletes the tagged jobs, so a retry finishes the
deletion of a coordinator that crashed. Jobs that existed before have another tag, and stay.

- A name that resolves to another matrix midway is a 409, so no grid has two versions of a model. A job ID that is taken midway is handled like any refusal.
- Another request may meanwhile have acknowledged one of the jobs, by the same ID and inputs. It then stores a marker, and the refused request deletes nothing.
  Clearing the job's tag was rejected: a terminal record must not be written again.
- Reservations count stored jobs by the tag. By `submitted_at`, two attempts of one request counted its jobs twice, which could now have undone another grid.

**Cost.** One more transaction for such a submission, and about 55 bytes in each of its jobs' records. It stores one `RequestRecord`, not one for each transaction.

**Test.** `tests/api/test_submission_outcome.py`.
