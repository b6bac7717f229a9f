# Restored images lost two coordinators at once

**Found by** reading the code, by a model, and reproduced on a running cluster.

**Symptom.** Images of five coordinators were taken, two were retired, and the images were restored. All five never served together again,
although some chunks had no copy on the other three.

**Cause.** Workers returned both later revocations. The registry does the same with each `credential sync`, `revoke` or `reconcile`.

**Fix.** Repeated revocations, from a worker, a file or the registry, omit the coordinators that the store still relies on if there are two or more.
The log and `credential sync` name them, and retiring them again revokes them. A command that names a coordinator still revokes it.
Retiring them automatically was rejected: if all are retiring, none leads.

**Limit.** Those certificates are valid until then. A later `revocations.json` that is copied to the images still reaches etcd, which refuses those coordinators.

**Test.** `test_images_from_before_two_retirements_keep_their_chunks` in `tests/deploy/test_image_restore.py`.
