# One flipped bit in a member's database gave wrong scores, or deleted a product

**Found by** the storage tester, a model.

**Symptom.** The damaged member led a cold start, and the others copied its database and deleted theirs.

**Cause.** Records had no checksum, and neither etcd nor SQLite checks its pages.

**Fix.** Each record ends with a checksum of its key and value. The mirror refuses a bad one, also under an unknown key.
A seed verifies its database and withdraws if it is corrupt, or if etcd fails to start three times. SQLite runs its
integrity check at each start. The cost is 19 bytes a record, and a read of the whole store at each join and every 10
minutes.
The first start writes the records of earlier versions again, except the audit trail.

**Hidden records.** Damage such as a changed entry count of a page leaves no checksum to fail. A digest in the store would make every
transaction conflict, etcd's own hash compares only running members, and a saved hash ends with each compaction. A check after etcd's start
would race with the first join. So the member that is about to be elected reads its bbolt file itself. Pages are packed without gaps, and
revisions and each key's versions are consecutive after the last compaction, so most damage shows with no peer. It then compares a digest of its records
with each waiting member's, at a revision that both hold, unless a recovery separates their logs. A damaged member yields to an equal log or to a
majority of readable ones, so alarms on all members stop nothing. A joining member compares its count of keys with a voter's.

Of 30,000 random single flips in a database of 72 KiB, 25,079 changed no record, 4,490 showed with no peer, 430 beside one peer, and 1 only beside two.
That one also made a sole intact peer look damaged. Without the check of versions, 59 of 100,000 did. 20 cold starts after kills under load, with compactions, raised no alarm.
One pass took up to 1.3 s for a key space of 100,000, and a cold start waits for up to four.

**Two later gaps,** each of one fault, were found by a fixer, a model. A join accepted a copy in which a hidden write had exposed the key's earlier value, because the counts were equal.
It now also compares every key's revision with the voter's, which costs two more reads of all keys. A damaged voter exits at that read, and rejoins.
In a cluster of two, a damaged member that was ahead led the cold start. It now yields, because the other holds every acknowledged write.

**Limits.** With three or more members, a damaged one leads only if it is ahead and a second disk is lost, damaged or given up: the others are otherwise a readable majority.
See also [hidden_deletion_blocks_joins](hidden_deletion_blocks_joins.md). etcd 3.5 was not available for a test.

**Same mistake.** A rejoining member verifies its copy before it is promoted and deletes its old directory. The voters
verify theirs when a join is stuck.

**Tests.** `test_no_flipped_bit_changes_or_hides_a_record` in `tests/metadata/test_catalog.py`, and the tests of corrupt databases
of `tests/metadata/test_etcd_damage.py` and `tests/metadata/test_etcd_database.py`.
