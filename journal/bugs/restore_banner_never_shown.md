# restore_banner_never_shown

**Found by** the tester of batches, a model.

**How it showed.** During an unfinished restore, the status page said only that the dashboard did not answer.

**Cause.** The page waited for the list of products, which gets 503 during a restore.

**Fix.** The page does not request that list while the cluster is restoring.

**Test.** `tests/client/test_status_page.py`: `test_page_shows_an_unfinished_restore`.
