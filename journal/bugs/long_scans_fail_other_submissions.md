# long_scans_fail_other_submissions

**Found by** the fixer of the scheduler and the batch tester, both models, from an untried lead.

**How it showed.** Behind two scans of rare codes, an ordinary fixed-point submission took 29 s instead of 0.5 s, or failed as unavailable.

**Cause.** The scans held both check slots, and a client's timeout covers only its own check.

**Fix.** A check whose scans are estimated at over 5 s starts again in one of two further slots. A coordinator that finds no slot within the request's
`max_queue_time_s` says so, and the client asks again. The memory of checks can double, and a long scan checks its sample once more.

**Test.** `tests/client/test_row_scans.py`.
