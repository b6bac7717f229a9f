# Slow leadership transfers bypassed the limit of one a minute

**Found by** a tester, a model, at 81bf8f5.

**Symptom.** With fsyncs of 280 ms on two members, and the joining etcd killed whenever it answered, there were 5 and 6 new Raft terms in 170 s. The limit allows 3.

**Cause.** `transfer-leadership` exceeded its timeout of 0.5 s, and etcd still completed it. [The limit](failed_joins_renew_leases.md) counted only requests that succeeded.

**Fix.** `replace_leader` counts a transfer request that times out. A refused request, or an error before it, still does not count.
The tester's script then had 3 new terms in 170 s, with 22 failed joins (one run).

**Cost.** If such a request moves no leadership and the leader's database is damaged, the join takes up to 60 s longer.

**Test.** `test_transfer_request_counts_if_it_times_out_but_not_if_it_is_refused` in `tests/metadata/test_etcd_damage.py`.
