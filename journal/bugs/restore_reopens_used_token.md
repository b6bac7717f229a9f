# After a restore, a used join token opened a second join

**Found by** the operator tester, a model.

**Symptom.** A second machine was certified with a token that had been used between a backup and its restore.

**Cause.** Only the metadata store knew which tokens were used.

**Fix.** `access-state.json` keeps each used token until it expires, and is written before the join is answered. That also
covers a recovery and a lost etcd. Workers' replicas omit them, so an image of all coordinators still reopens a token
until it expires. That gives the same name and point, and so no further share.

**Test.** `test_used_token_stays_used_after_the_loss_of_the_store` in `tests/deploy/test_fleet_changes.py`.
