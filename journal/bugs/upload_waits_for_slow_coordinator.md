# An upload waited for one slow coordinator

**Found by** the core tester, a model.

**Symptom.** With one of three links at 10 Mbit/s, 200 MB took 62 s, against 3.8 s.

**Cause.** A request that makes progress was never hedged. Only shards learned the leader's verdict on a slow link, and only while jobs ran.

**Fix.** Each router judges its own large writes. One that gets under 30 Mbit/s is hedged if a write that started later, to another coordinator, was ten times as fast. Its peer is then the last choice for 30 s.
A thin uplink delays the later writes too, so it causes no hedge. The upload took 4.9 s against 1.6 s when healthy, and 3.6 s against 2.4 s after jobs had run.

**Not changed.** An upload of one large chunk has no later write to compare with. A download still takes large chunks from a slow holder.

**Test.** `test_large_transfer_leaves_a_peer_only_if_a_later_one_overtakes_it` in `tests/coordinator/test_slow_links.py`.
