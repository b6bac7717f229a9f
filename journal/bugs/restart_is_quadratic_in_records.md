# A member's restart took 944 s with 700,000 records

**Found by** the tester of limits, a model, who wrote the records directly to etcd. So did the measurements here.

**Cause.** etcd counts a request's whole range, whatever its limit. Each page of 2,000 keys asked for the rest of the key space, and a restart makes about ten scans.

**Fix.** A page's range ends with the prefix that the last page's keys share. The work then grows as n log n. A join also scans its copy once in place of twice, and no longer compares a voter with itself.

| records | etcd's CPU time for one scan, before | after |
|---|---|---|
| 35,000 | 1.0 s | 1.1 s |
| 350,000 | 51.9 s | 17.1 s |

With 700,000 records a restarted member voted after 396 s, against about 20 s with 70,000. That is one run, on four cores that a test suite also used, so it does not show a linear restart.

**Same mistake.** The count of a voter's keys had a timeout of 2 s. In a first run with 700,000 records, a join failed on an unanswered request, probably that one. It now has a page's 60 s.

**Limit.** The scans through the JSON gateway remain slow, and [the replay](../etcd-replay.md) adds one. Records were not created through the API.

**Tests.** `tests/metadata/test_etcd_paging.py`.
