# A preempted job lost its disk space

**Found by** a tester, a model.

**Symptom.** A worker outage of 6 s and one small public job gave a partly stored product's space to a later job. The first failed at its deadline.

[stopped_job_loses_disk_space](stopped_job_loses_disk_space.md) has the cause, the fix and the tests.
