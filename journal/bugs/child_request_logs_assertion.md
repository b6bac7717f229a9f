# A child's request logs an unhandled AssertionError

**Found by** a tester that checked a record of clients' requests at cb01273, a model. **Open. No fix was tried, and no test shows it.**

**Symptom.** Each of two runs with one coordinator logged one traceback from `get_reply_channel` in `control/children.py`.

**Cause.** A child's request for an operand arrives while its connection is unset. The fault that triggers it is unknown.

**The rest of that check.** It had 392 faults of nodes and disks, 80,328 requests, 1, 3 and 5 coordinators, and one run with 300 workers. No data was lost, and no answer was wrong.
At a load average of 160 to 290, one run missed deadlines of 150 s. In another, a batch took over 45 s while one coordinator's fsyncs took 300 ms. With such a disk on etcd's leader,
the median upload takes 2.3 to 3.1 s, against 1.2 s at ff46f47.
