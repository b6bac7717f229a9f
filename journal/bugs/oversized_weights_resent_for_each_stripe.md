# Weights that exceed a worker's cache are sent again for each stripe

**Found by** a tester, a model, at 81bf8f5. **Open**, except that the dry run now counts the bytes.

**Symptom.** On five workers of 6 MiB, a product of 45 x 70,000 x 24 sent 1,032 MB in 6.9 s. The dry run gave 149 MB and 0.3 to 1.8 s.
Products are exact, but a job can miss its deadline.

**Cause.** The planner fits only one column group to a worker. Each stripe passes over all groups, and evicts the shares that the next one needs.
The cost model counts only the misses between jobs.

**Partial fix.** If side b's shares exceed `worker_cache_bytes`, the dry run counts them once for each stripe. No plan changes.

| Product | Workers of 6 MiB | Estimated before | Estimated now | Measured, on a loaded machine |
|---|---|---|---|---|
| 45 x 70,000 x 24 | 5 | 149 MB, 0.3 to 1.8 s | 1,256 MB, 1.1 to 4.8 s | 1,247 MB, 6.6 s |
| 225 x 14,000 x 120 | 5 | 147 MB, 0.7 to 3.2 s | 3,874 MB, 3.2 to 13.4 s | 3,026 MB, 18.8 s |
| 90 x 70,000 x 48 | 12 | not run | 2,372 MB, 2.0 to 8.5 s | 3,727 MB, 50 s on shared cores |
| 45 x 70,000 x 60 | 20 | not run | 877 MB, 0.8 to 3.6 s | 376 MB, 3.6 s |

**Still open.** The shares are still resent. Another order of blocks or another plan was not tried, since either affects other jobs.
Times exceeded the new range under load, and were not measured on an idle machine. Shares that nearly fill the cache are still counted once:
with workers of 16 MiB, the first product sent 291 MB against an estimate of 145 MB.

**Tests.** In `tests/client/test_estimates.py`: `test_estimate_counts_resent_shares`, and
`test_oversized_weights_are_not_resent_for_each_stripe`, which is expected to fail.

**Later.** Fixed by [fair queuing and its companion changes](../fair-queuing.md).
