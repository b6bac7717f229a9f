# complete_rerun_ends_running_batch

**Found by** a tester of the batch fixes, a model. A regression of [the lease file](superseded_run_overwrites_outputs.md). No release had it.

**How it showed.** A finished batch was run again while a part ran in its S3 directory, on the same cluster. The rerun exited 0, and the part ended with 8 of 60 outputs.

**Cause.** A rerun whose report was current sent none, so the cluster could not refuse it. It then revoked the part's lease.

**Fix.** A run that finds another lease always reports first. If the cluster does not answer, it still takes over: otherwise a suspended run could replace the outputs that it has just confirmed.

**Test.** `tests/cli/test_batch_arbitration.py`: `test_rerun_with_complete_outputs_is_refused_beside_a_running_part`.
