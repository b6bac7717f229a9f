# A stale access version stopped coordinators that were set up again

**Found by** the tester of the operator's tools, a model, in 0.4.0.

**Symptom.** After a deliberately weaker policy and a disaster, new coordinators exited: their files disagreed with the abandoned policy.

**Cause.** `revocations.json` kept the version of the last revocation, and a version brings its stricter policy back.

**Fix.** `set-policy` rewrites that file too.

**Not tried.** By reading, an idle client with an old version has the same effect if it connects before the last coordinator starts. Repeating `set-policy` ends it.

**Test.** `test_cluster_directory_passes_no_abandoned_policy_to_new_machines` in `tests/deploy/test_access_changes.py`.
