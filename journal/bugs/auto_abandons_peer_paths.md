# Behind a thin uplink, `auto` left the peer paths after a few grids

**Found by** a tester, a model.

**Symptom.** On 20 workers behind 200 Mbit/s, the first grids took 4 to 5 s. All later ones were direct, and took 9 s.

**Cause.** Workers that download together report their part of the uplink, 1.6 MB/s. The planner then blamed their links, and the direct path kept the reports low.
The reports and the probe's total are the same for a fleet whose links are that slow, so no rule over them can tell the two apart.

**Fix.** Each shard first probes three workers, one at a time, and takes the median. A plan uses that rate if the reports add up to at least half of what the coordinators' links carry.
The rate is in the leader's memory, so no stored format changes, and a new leader probes once before its first large new batch. The dry run does not have it, and can still predict the direct path.

Grids 2 to 7 now take 4.1 to 4.8 s. With only that probe turned off, the bug returned. It costs up to 1.2 s where a worker's link carries under 1.3 MB/s.

**Tests.** In `tests/planning/test_choices.py`: `test_reports_that_a_shared_uplink_depresses_do_not_change_the_plan`, and `test_peer_paths_stay_when_workers_measure_their_share_of_a_thin_uplink`.
The latter was an expected failure, and now supplies the probed rate. `tests/cluster/test_link_probe.py` covers the probe.
