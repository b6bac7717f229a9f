# A restore gave a provisioner the fleet of its namesake

**Found by** the tester of the operator's tools, a model, in 0.4.0.

**Symptom.** After a restore into a new cluster, a controller with the same client name launched nothing for a day, and terminated the old cluster's machines.

**Cause.** The backup's provisioned workers were restored, and their owner is compared by name.

**Fix.** A restore keeps such a record only if this cluster's authority issued its provisioner. The points of other restored workers bind no key, since a backup holds no sharing.

**Test.** `test_restore_gives_a_provisioner_no_worker_of_its_namesake_in_another_cluster` in `tests/deploy/test_worker_names.py`.
