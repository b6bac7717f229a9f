# list_jobs_deposes_leader

**Found by** the API tester, a model.

**How it showed.** Eight listings of 100,000 jobs at once cost coordinators their leases.

**Cause.** Each listing was sorted, converted and encoded in one turn of the event loop: 0.2, 0.5 and 0.1 s here. Hedging sent it to every coordinator.

**Fix.** Long listings take turns, and are converted and encoded in slices of 1,000 records. One whose client has left stops. That covers jobs, matrices, waits and the
audit trail. In the script, another user's request now took at most 1.0 s, from 10 to 12, and no lease was lost.

**Test.** `tests/api/test_long_listings.py`.
