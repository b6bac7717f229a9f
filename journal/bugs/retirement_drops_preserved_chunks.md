# A retirement erased the chunks of an absent store

**Found by** the tester of the operator's tools, a model, as a lead.

**Symptom.** On an external etcd that was empty by accident, `retire` erased a coordinator that kept chunks for the right store.

**Cause.** It copies its files to a peer, but a peer preserves only the files that it had at its start.

**Fix.** A running coordinator with preserved chunks is neither retired nor erased until that store is back or the operator releases them.

**Test.** `test_coordinator_with_chunks_of_another_store_is_not_retired` in `tests/deploy/test_image_restore.py`.
