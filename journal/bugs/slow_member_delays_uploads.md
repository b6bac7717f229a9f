# A slow disk on etcd's leader delays every upload

**Found by** the history tester, a model.

**Symptom.** With 300 ms fsyncs on etcd's leader, the median upload takes 2.3 to 3.1 s, against 1.2 s at ff46f47. Under load, a small batch took over 45 s. A slow follower's etcd delayed no median upload.

**Cause.** Nothing moves etcd's leadership off a slow disk, and each write or linearizable read waits for that leader. An upload has two writes. Two fixes each added a linearizable read to both:
[the confirmation by a second member](running_member_diverges_after_flip.md), and [the check of revocations](revoked_client_writes_after_outage.md).

| Build | Median upload of 4 clients, in two periods of 15 s on shared cores |
|---|---|
| Unchanged | 2.5 s, 1.9 s |
| Without the confirmation | 3.6 s, 1.9 s |
| Without the check's read | 1.6 s, 1.7 s |
| Without both | 1.2 s, 1.2 s |

**Tried.** The confirmation first used a serializable read, and a linearizable one only if the write was absent. The medians were 1.9 to 2.8 s, so it was left out.
Both reads must stay: one prevents lost writes, and the other a revoked client's writes. Moving the leadership by fsync times needs a new mechanism, and was not tried.

**Later.** [The watch now confirms a write](../etcd-majority.md), so the confirmation's read is gone. The uploads were not timed again.

**Fix.** When [a probe of full-size writes](../slow-coordinators.md) is slow, the coordinators compare the members' fsync times, and move the leadership and their writes.

**Test.** `tests/metadata/test_write_probe.py`.
