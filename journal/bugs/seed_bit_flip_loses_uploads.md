# One flipped bit on one etcd member lost confirmed uploads at a cold start

**Found by** the storage tester, a model.

**Symptom.** After a power loss and a flip in the seed's compaction revision or applied index, the cluster was healthy without 14 of 106 confirmed matrices.

**Cause.** The seed was checked before it replayed its log. The others compared their copies only with the seed, and deleted their own logs.

**Fix.** [Members compare their replays](../etcd-replay.md), and an old directory is deleted only if a majority holds its records.

**Same mistake.** Any damage that changes only the replay, such as [a lowered applied index](applied_index_flip_breaks_cold_start.md). A removed member and a seed also deleted directories unchecked.

**Cost.** See the design. A damaged member leaves a `foreign-*` directory, which an operator deletes.

**Tests.** `tests/metadata/test_etcd_cold_start.py` draws seven kinds of damage. `tests/metadata/test_etcd_replacement.py` covers the deletion.
