# unrelated_batch_hides_failure

**Found by** the batch tester, a model.

**How it showed.** A failed batch in parts vanished from the status when another site with the same file names succeeded.

**Cause.** Both had one batch ID, and the later reports replaced the earlier ones.

**Fix.** A part with another destination starts a batch of its own ([absent_part_reported_succeeded](absent_part_reported_succeeded.md)). A new dated directory therefore leaves the previous night's failure in view too.

**Test.** `tests/cli/test_batch_identity.py`: `test_other_site_leaves_a_failure_in_view`.
