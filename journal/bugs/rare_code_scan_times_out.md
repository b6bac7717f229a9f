# rare_code_scan_times_out

**Found by** the tester of the scoring fixes, a model.

**How it showed.** A fixed-point job of 200,000 rows and 4,000 models on rare codes ended with `ClusterUnavailableError`. Its check took 55 s.

**Cause.** The client's timeout counted the cohort's entries, but the scan's cost follows the scores. An abandoned scan kept its slot.

**Fix.** A submission first allows scans of an estimated 1 s. If they need more, the coordinator says so, and the client submits again with a timeout for every score. One long timeout for all rounded jobs was rejected, because it would delay their failover. A scan ends at the next tile after its client disconnects, and skips rows of exact zeros. A long scan costs a second check of the sample, and a silent coordinator is left only after the long timeout.

**Test.** `tests/client/test_row_scans.py`.
