# takeover_between_part_counts_unfenced

**Found by** a tester, a model, as a lead, and reproduced by the tester of clients, also a model.

**How it showed.** Parts 0/2 and 0/3 could run at once in one output directory. A suspended part 0/2 resumed after a rerun in three parts, replaced 96 of 200 outputs with old scores, and exited 0.

**Cause.** The file lock and the cluster excluded only the same part, or a run without parts.

**Fix.** Parts I/N and J/M conflict if I and J are equal modulo gcd(N, M), which is when they can have a common weight file. So 0/2 still runs beside 1/4.

**Test.** `test_parts_of_two_counts_share_a_directory_only_without_common_outputs` in `tests/cli/test_batch_identity.py`, and `test_one_of_two_simultaneous_first_runs_is_refused` in `tests/cli/test_batch_arbitration.py`.
