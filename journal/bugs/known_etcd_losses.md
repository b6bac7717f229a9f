# Losses of metadata that need two faults (K1 with hosted members, K5, K21, K103, K95)

**Found by** earlier reviews and testers, all models. K95 had been seen once, and the others were known from reading.

| entry | cause | now |
|---|---|---|
| K1: a majority has copied damage that refuses a transaction or hides a record | The intact member rejoined, and deleted its directory. | [It stays](../etcd-replay.md) as `foreign-*`, and the documented steps bring its writes back. External members' directories were never deleted. |
| K103: a damaged member is ahead, and a second disk is lost | It led the cold start. | The start waits for `recover`, and the damaged directory stays. If no log is intact, the best still leads. |
| K5: a zeroed sector passes for a torn write | The log seemed short, and counted as readable. | A log that ends before its database's applied index is damaged, so the start waits. |
| K5: clocks order two recoveries | The losing log was deleted. | It stays. |
| K21: a list of one voter is 10 s old | That member decided alone. | With one voter, the list is read before each vote. That costs one more request for each read and each watched change. |

## What no fix can end

- **K5, in the log's last 0.5 s.** If the database has not applied the zeroed entry, the files can equal those of a write that a power loss interrupted. The other holder's disk is lost, so no copy exists either.
  Counting every such log as damaged would stop a cold start after a plain power loss.
- **K21, a deletion that two members lack.** After a compaction, those databases equal two intact ones beside one that has lost a record. Serving the minority would lose that record after one fault.
- **K95.** Six cases were run on three external members: a member that refuses or applies a transaction wrongly, with a third member down before or after it, or with the writer down.
  Only one stopped the healthy coordinator: the damaged member had applied a refused transaction, and its writer was down. [That state equals K1](../etcd-copied-damage.md#what-can-be-known),
  so coordinators stop, name the member and delete nothing.

**Tests.** `tests/metadata/test_etcd_replacement.py` (K1), `test_start_waits_if_only_a_damaged_member_holds_the_last_writes` in `tests/metadata/test_etcd_cold_start.py` (K103, K5),
and `test_member_decides_alone_only_while_it_is_the_only_voter` in `tests/metadata/test_etcd_majority.py`. The expected failures are that cold start's last case,
`test_deletion_that_two_members_lack_is_not_undone` and `test_refused_write_whose_writer_has_stopped_stops_no_coordinator`.
