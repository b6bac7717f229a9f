# lead_refused_scan_runs_twice

**Found by** the tester of batches, a model, by reading.

**How it showed.** A submission that missed the tolerance had each row scanned twice, although the client's timeout counts one scan. No timeout was observed.

**Cause.** A refusal is confirmed after the coordinator has synchronized its metadata, and that repeated the whole check.

**Fix.** The request keeps each verdict by its matrix IDs, whose content never changes.

**Test.** `tests/client/test_row_scans.py`: `test_refused_submission_is_scanned_once`.
