# evicted_batch_breaks_page

**Found by** the status page's tester, a model.

**How it showed.** After "Show all" on a batch that was later evicted, the page stayed "out of date".

**Cause.** The page kept asking for that batch's products, and took the 404 for an outage.

**Fix.** The dashboard passes the 404 on, and the page drops the filter.

**Test.** `test_page_works_after_its_selected_batch_is_evicted`, in `tests/client/test_status_page_filters.py`.
