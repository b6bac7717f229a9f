# A malicious tenth opened peer ports, and collected every cell

**Found by** the peer-paths tester, a model.

**Symptom.** No honest worker of 20 had a peer port, which is the default. Two malicious ones opened theirs, and answered 2.5 s late. A job of 2.4 s took 20 s.

**Cause.** The planner collected if any worker had a port. The ranking and the timeouts assumed that a tenth of the *collectors* was malicious.

**Fix.** `planning/quorums.py` derives m, the malicious count, from the fleet's names. The scheduler uses dealers or collectors only while it has over 2m candidates.
`auto` needs over 3m. With 2m + 1 there too, the malicious workers could end collecting by losing their roles, and the direct path takes 2.8x behind a thin uplink.
The script now gives 1.0x.

**Same mistake.** The ranking put a fifth of the ported workers last, and now puts a fifth of the fleet last. Four failures stopped a shard's collecting on a fleet of any size, and
half of a small R in offers suspended a cell's deadlines: both now need over m names. [Other counts](extra_connections_demote_collectors.md) were of connections.

**Not changed.** A cell's median latency is trusted from 0.4 R pieces, which can be fewer than 2m + 1. It can only lengthen a deadline, or permit the blame of a worker that has taken
four times its estimate. With a small R on a large fleet, no cell would ever have 2m + 1 pieces.

**Cost.** A fleet with ports on three tenths of its workers or fewer takes the direct path. m is rounded up, so a fleet of three needs three ports, and `auto` needs four.

**Tests.** `test_peer_roles_need_more_honest_candidates_than_the_fleet_has_malicious_workers`, and two cases of `test_the_direct_path_stays_where_peers_are_unavailable_or_gain_nothing`.
`test_a_worker_without_a_peer_port_gets_dealt_shares` had two dealers among three workers. It now has four among five with T = 2, so every cell still needs that worker's piece.
