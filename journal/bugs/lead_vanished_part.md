# lead_vanished_part

**Found by** the record of a whole night, in which a client's machine vanished and the other parts waited for its part.

**Tried.** Two parts ran 12 groups. One was stopped with SIGSTOP, which closes no connection: once before the commit of a shared cohort that it had claimed, and once between two products. The other part's longest pause was 15.0 s and 13.1 s, and it wrote all of its outputs.

**Ruled out.** A part waits only for the lease of 15 s. `benchmarks/night.py` itself waits for every part before it reports. The status of such a batch is that of [dead_part_is_healthy](dead_part_is_healthy.md).

**Test.** `tests/cli/test_batch_parts.py`: `test_killed_part_stalls_no_other_and_resumes`.
