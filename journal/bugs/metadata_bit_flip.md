# One flipped bit in a member's database gave wrong scores, or deleted a product

**Found by** the storage tester, a model.

**Symptom.** The damaged member led a cold start, and the others copied its database and deleted theirs.

**Cause.** Records had no checksum, and neither etcd nor SQLite checks its pages.

**Fix.** Each record ends with a checksum of its key and value. The mirror refuses a bad one, also under an unknown key.
A seed verifies its database and withdraws if it is corrupt, or if etcd fails to start three times. SQLite runs its
integrity check at each start. The cost is 19 bytes a record, and a read of the whole store at each join and every 10
minutes. Records of earlier versions have no checksum until they are written again, and a record that vanishes from
etcd's database is not detected.

**Same mistake.** A rejoining member verifies its copy before it is promoted and deletes its old directory. The voters
verify theirs when a join is stuck.

**Tests.** `test_no_flipped_bit_changes_or_hides_a_record` in `tests/metadata/test_catalog.py`, and the first two tests
of `tests/metadata/test_etcd_damage.py`.
