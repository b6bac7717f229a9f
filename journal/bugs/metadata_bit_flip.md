# One flipped bit in a member's database gave wrong scores, or deleted a product

**Found by** the storage tester, a model.

**Symptom.** The damaged member led a cold start, and the others copied its database and deleted theirs.

**Cause.** Records had no checksum, and neither etcd nor SQLite checks its pages.

**Fix.** Each record ends with a checksum of its key and value. The mirror refuses a bad one, also under an unknown key.
A seed verifies its database and withdraws if it is corrupt, or if etcd fails to start three times. SQLite runs its
integrity check at each start. The cost is 19 bytes a record, and a read of the whole store at each join and every 10
minutes.
The first start writes the records of earlier versions again, except the audit trail.

**Open.** Damage that hides a whole record of etcd's database, such as a changed entry count of a page, leaves no
checksum to fail. A digest of all records would make every transaction conflict. etcd's own hash compares only running
members, and a seed starts alone; a saved hash ends with each compaction, and a false mismatch on all members would stop
the cluster. Neither was built. The expected failure
`test_member_whose_database_lacks_a_record_does_not_lead_a_cold_start` shows it.

**Same mistake.** A rejoining member verifies its copy before it is promoted and deletes its old directory. The voters
verify theirs when a join is stuck.

**Tests.** `test_no_flipped_bit_changes_or_hides_a_record` in `tests/metadata/test_catalog.py`, and the tests of corrupt databases
of `tests/metadata/test_etcd_damage.py`.
