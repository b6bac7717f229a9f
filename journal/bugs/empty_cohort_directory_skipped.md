# empty_cohort_directory_skipped

**Found by** the client tester, a model.

**How it showed.** An empty cohort directory, as a failed export leaves, was skipped with exit status 0.

**Cause.** The listing of inputs skipped it on purpose, although the docs allow that only for hidden files and markers.

**Fix.** It is a failure, like [an unreadable one](unreadable_input_stops_batch.md).

**Test.** `tests/cli/test_batch_identity.py`: `test_entry_that_cannot_be_listed_fails_alone`.
