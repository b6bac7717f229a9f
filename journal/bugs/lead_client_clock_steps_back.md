# lead_client_clock_steps_back

**Found by** the fixer of batches, a model, from a list of untried leads.

**How it showed.** On a cluster that had run for 4 minutes, `multiply` and `exclude_worker` failed after 30 s with "check the coordinators' clocks" once the client's clock was set back an hour. The step was made by replacing `time.time` in the client's process, so TLS did not see it.

**Cause.** A request's deadline was the wall clock plus the offset of the last reply, and so had already passed.

**Fix.** The deadline is the later of that and the same sum for the monotonic clock. The status page measures its age on a monotonic clock too, because a step hid "Out of date"; that has no test.

**Test.** `tests/client/test_clock_steps.py`.
