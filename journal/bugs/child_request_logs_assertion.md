# A child's request logs an unhandled AssertionError

**Found by** a tester that checked a record of clients' requests at cb01273, a model.

**Symptom.** Each of two runs with one coordinator logged one traceback from `get_reply_channel` in `control/children.py`.

**Cause.** Both tracebacks came about 0.2 s after a SIGTERM. The main process killed its children but left their connections open, so their unread requests were still delivered.

**Fix.** A child's connection is aborted when the child is killed.

**Test.** `tests/coordinator/test_children.py`.

**The rest of that check.** It had 392 faults of nodes and disks, 80,328 requests, 1, 3 and 5 coordinators, and one run with 300 workers. No data was lost, and no answer was wrong.
At a load average of 160 to 290, one run missed deadlines of 150 s. In another, a batch took over 45 s while one coordinator's fsyncs took 300 ms. With such a disk on etcd's leader,
the median upload takes 2.3 to 3.1 s, against 1.2 s at ff46f47.

**The missed deadlines.** Whether those jobs were only slow is not established. At least 16 jobs succeeded in every 20 s while the faults lasted, so the cluster never stopped.
Each late job had an inner dimension of 70,000, or ran while such jobs were unfinished, with 6 MiB for each worker and a fault about every 6 s. They were not timed without faults.
