# failed_job_reports_no_traffic

**Found by** the checker of the changed tests, a model.

**How it showed.** A job that passed `result_bits` reported all counters as 0, so a test's `rejected_piece_count == 0` could not fail.

**Cause.** `record_plan_failure` ended the job without the leader's uncommitted counters.

**Fix.** It adds them, and the scheduler reports its traffic before the failure. Deadlines and cancellations had them already. For a follower's report of the eighth failed plan, see [failover_loses_stream_counters](failover_loses_stream_counters.md).

**Test.** `tests/cluster/test_value_channels.py`: `test_job_that_passes_result_bits_in_its_first_row_computes_every_stripe`.
