# Further connections of a tenth paused every honest collector

**Found by** the tester of lying workers, a model.

**Symptom.** Two workers of 20 reported false hashes on four connections each. All 18 honest collectors were paused within 40 s, and a grid took 3.0x to 3.5x.

**Cause.** A shard counted failed pushes, and the fleet itself, by connection.

**Fix.** Both are counted by name, through `planning/quorums.py`. The script now pauses nobody, and its four grids take 1.00x to 1.06x.

**Same mistake.** The dealing quorum, the wait for a wave, the send window's exemptions and round trips, and the estimate of queueing delay counted connections.
The scheduler counted a piece from a further connection, and still expected it from the registered one: see [the drawn adversaries](../drawn-faults.md).

**Cost.** None measured. A fleet of under ten workers may now have one exempt from the send window.

**Tests.** `test_further_connections_of_a_tenth_make_no_collector_unreachable`, `test_further_connections_of_a_worker_exempt_no_more_from_the_window` and
`test_a_piece_from_a_further_connection_ends_the_task_of_its_name`.
