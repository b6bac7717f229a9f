# The documented restore was refused on an external etcd

**Found by** the operator tester, a model.

**Symptom.** After the data directories were emptied, `cluster restore` said that the cluster held matrices.

**Cause.** The procedure assumed that the metadata is in the data directories.

**Fix.** docs/operations.md has the step: empty that etcd while all coordinators are stopped. The refusal itself is right.
No code changed, so there is no test.
