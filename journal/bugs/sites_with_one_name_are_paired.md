# sites_with_one_name_are_paired

**Found by** the fixer of batches, a model, by reading.

**How it showed.** Part 0 of one site and part 1 of another, with the same `--name` and file names, form one batch that succeeds. No score is affected.

**Cause.** Their reports equal those of two machines whose exports of one cohort differ in their bytes, which must form one batch.

**Open.** No rule on the reports can separate the two cases. Requiring equal content would leave every batch of the second kind incomplete.

**Test.** `tests/cli/test_batch_identity.py`: `test_parts_of_two_sites_with_one_name_form_no_batch`, an expected failure.
