# Workers dropped their access state before it was merged

**Found by** reading the code, by a model, and reproduced on a running cluster.

**Symptom.** After an image restore, workers reconnected while etcd was down, and the coordinators were killed. A later revocation was lost for good.

**Cause.** The scheduler answered each registration with the restored store's old replica.

**Fix.** A worker that has returned a replica gets no other until the main process has stored its merge and has published the result.

**Test.** `test_workers_keep_their_replicas_until_the_merge_is_stored` in `tests/deploy/test_image_restore.py`.
