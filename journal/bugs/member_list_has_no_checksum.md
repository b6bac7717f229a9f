# A damaged name in `members.json` went unnoticed

**Found by** the tester of the operator's tools, a model, as a lead.

**Symptom.** The changed list was accepted. By reading, a cold start then waits without end for a member that does not exist.

**Cause.** The file had no checksum.

**Fix.** It has one. A mismatch stops that coordinator with the advice to delete the file. Using `etcd.members` at once was rejected, because that list may be stale.

**Test.** `test_changed_name_in_the_member_list_is_reported` in `tests/metadata/test_etcd_operations.py`.
