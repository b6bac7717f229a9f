# Tiny jobs kept a larger one from the entropy device

**Found by** the tester of the core, a model, in 0.4.0.

**Symptom.** With a device of 0.4 MB/s and eight threads of tiny jobs, a job of 1.6 s failed at its deadline of 40 s.

**Cause.** One job at a time reads the device, and the smallest size class always asked first.

**Fix.** Every second write goes to the job that has waited longest. Strict order of arrival was rejected, because a tiny job would wait for all the writes of a batch.

**Cost.** A tiny job can wait for one more write. The device is idle for 0.25 s if the oldest job no longer needs it.

**Test.** `test_tiny_jobs_do_not_keep_a_larger_one_from_the_entropy_device` in `tests/coordinator/test_admission.py`.
