# concurrent_listings_all_time_out

**Found by** the batch tester, a model.

**How it showed.** Of 32 concurrent listings of 100,000 jobs, none was answered in time.

**Cause.** Each took one FIFO lock twice, so the first was encoded after the last was converted.

**Fix.** Encoding has its own lock. Listings that wait for longer than the client's timeout still fail.

**Test.** `test_converted_listing_is_answered_while_a_later_one_is_converted` in `tests/api/test_long_listings.py`.
