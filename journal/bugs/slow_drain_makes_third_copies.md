# slow_drain_makes_third_copies

**Found by** a tester, a model, at 81bf8f5. [A fix](stalled_drain_fills_disks.md) left it.

**Symptom.** A retirement over a link of 60 Mbit/s gave 7 to 22 of about 100 chunks a third copy.

**Cause.** A batch of 64 repairs took over 30 s to commit, so the peers saw a stall. The holder looked only after its commit, and saw none. Both then repaired each chunk.

**Fix.** A batch starts no repair after 5 s, and the holder looks for a stall before it commits.

**Limit.** By the code, repairs in flight can still be repeated if they alone take 30 s. [Third copies stay](reboot_fills_disks.md).

**Test.** `test_slow_repairs_commit_before_their_batch_ends` in `tests/coordinator/test_maintenance.py`.
