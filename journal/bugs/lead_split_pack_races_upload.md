# lead_split_pack_races_upload

**Found by** a tester (a model), by reading.

**How it showed.** On a running cluster, with the two threads held until both needed it, a model of a split pack was uploaded twice under one name.

**Cause.** A split pack's models are stored after their group's turn, while the next group uploads. The second upload replaces the first's matrix.

**Fix.** Each matrix is stored under a lock of its own.

**Test.** `tests/cli/test_batch_consumers.py`: `test_model_of_a_split_pack_and_of_the_next_group_is_uploaded_once`.
