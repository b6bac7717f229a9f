# Healthy shards were suspended behind slow links

**Found by** a model, with `benchmarks.simulation ratios --workers 60 --shards 4 --cases cpu/grid --headrooms 1 0.25`. No release had it.

**Symptom.** On a healthy fleet, `cpu/grid/cached` at headroom 1 took 69.3 s in place of 19.8.

**Cause.** Of 23 commits, the first 20 gave exactly the same time, and [the suspension of slow shards](../slow-shard.md), e29bf8c5, gave the new one. It changed neither the simulator nor the calibration.
It compares the time for which shards report a backlog. Bytes that wait for a link are in no backlog, so a shard that sent 16 MB at 2 MB/s was busy for 0 s.
A shard with more work then seemed infinitely slower, although its link was faster. Its suspension removed a part of the scarce resource, and repeated its work.

**Fix.** No shard is suspended while a job's probe has found the coordinators' links to be slow.

| option | healthy cases with a false verdict, of 40 | |
|---|---|---|
| Before | 6 | |
| A lower threshold | not run | The false verdicts estimated a speed of 0.00, and the right ones begin at 0.24 to 0.50 |
| The others' time is at least that of the bytes at the probed rate | 5 | I had expected none. Work counts when a cell opens, and decays while the cell stays busy |
| **None behind slow links** | 0, by construction | |

Without a probe, no shard was suspended in 15 runs behind slow links. With processors as the limit, two of 20 runs suspended the slowest shard, at about half speed, and both ended sooner for it.

**Cost.** Behind slow links, a very slow shard is [worse than none](slow_shard_is_worse_than_none.md) again. A fix needs a measure that includes the link's time. The simulated night takes 787 s before and after.

**Tests.** `test_no_healthy_shard_is_suspended_while_the_coordinators_links_are_the_limit`, and the expected failure `test_slow_shard_behind_slow_links_costs_no_more_than_its_absence`.
