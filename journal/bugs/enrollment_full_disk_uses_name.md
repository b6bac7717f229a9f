# An enrollment that could not write its credential used up its name

**Found by** the tester of the operator's tools, a model.

**Symptom.** After a full disk, the repeated command said "already enrolled".

**Cause.** The registry records a certificate before its files are written, and [only names without one are released](enrollment_uses_up_name.md).

**Fix.** The files are [written before the commit](full_cluster_directory_uses_name.md).

**Test.** `test_enrollment_that_cannot_write_its_key_leaves_the_name_free` in `tests/deploy/test_fleet_changes.py`.
