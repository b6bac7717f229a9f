# concurrent_listings_all_time_out

**Found by** the batch tester, a model.

**How it showed.** Of 32 concurrent listings of 100,000 jobs, none was answered in time.

**Cause.** Each took one FIFO lock twice, so the first was encoded after the last was converted.

**Fix.** Encoding has its own lock. Of the 32, 10 to 21 then succeed, depending on the machine's load.

**The rest is overload.** Each listing is 1 to 2 s of work, and the client stops retrying after `retry_timeout_s`, 30 s, with the documented
`ClusterUnavailableError`. With `retry_timeout_s` 120, all 32 succeeded in 74 s on a busy machine. So the case has no xfail.

**Test.** `test_converted_listing_is_answered_while_a_later_one_is_converted` in `tests/api/test_long_listings.py`.
