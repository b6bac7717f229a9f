# congested_uplink_drops_healthy_shards

**Found by** the core tester, a model.

**How it showed.** With pieces filling a shared uplink, one job saw 2 to 7 shard removals, and took 97 to 160 s.

**Cause.** The answers to probes waited for TCP's retransmissions, which looked like a cut link.

**Fix.** Shards report the packets that arrive out of order. For 10 s after any, a silent shard is kept if most workers acknowledge its packets, which none does
on a cut link. One run took 59 s, with no removal. The tester's note on wasted pieces behind a queue of 8 MB was not followed up.

**Regression.** A tester of the fixes, a model, showed that slight loss elsewhere then kept a shard behind an MTU black hole indefinitely (`packet_loss_keeps_unreachable_shard`).
The silence is now excused for at most 8 s, so that fault costs 8 s on a lossy network, and 2 s otherwise.

**Test.** `test_silent_shard_on_a_lossy_uplink_*` in `tests/coordinator/test_isolation.py`.
