# lead_resignation_under_packet_loss

**Tried** by the fixer of the scheduler, a model, on 3 coordinators and 9 workers with T = 3. nftables dropped 2% or 5% of the packets on all worker ports, or
10% on the leader's, both ways, for 60 s of consecutive jobs.

**Ruled out** at these rates, one run each: 256 exact products, the slowest in 3.3 s, and no resignation, shard removal or exclusion.
