# A leader with a damaged deletion blocked every join

**Found by** reading the code, by a model, and reproduced on three etcd members.

**Symptom.** After one flipped bit in the marker of a deletion, each join failed.

**Cause.** A learner copies the leader's database. The leader's own check reads only live keys.

**Fix.** A learner whose copy fails its verification has the leader pass on its leadership.

**Limit.** Damage that ends the learner before it answers is not covered. That looks like a local fault, which must not cause an election at each retry. By reading, the next compaction deletes such a row.

**Test.** `test_leader_with_a_hidden_deletion_does_not_block_the_next_join` in `tests/metadata/test_etcd_damage.py`.
