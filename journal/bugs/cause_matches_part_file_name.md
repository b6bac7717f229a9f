# cause_matches_part_file_name

**Found by** the tester of batches, a model.

**How it showed.** A decimal in `north/no missing values.csv` was listed as a missing value.

**Cause.** A path below an input was removed from the message only up to its first space.

**Fix.** The paths of the input's files are removed whole.

**Test.** `tests/cli/test_batch_causes.py`: `test_words_in_the_name_of_a_partition_decide_no_cause`.
