# sites_with_one_name_are_paired

**Found by** the fixer of batches, a model, by reading.

**How it showed.** Part 0 of one site and part 1 of another, with the same `--name` and file names, form one batch that succeeds. No score is affected.

**Cause.** Their reports equal those of two machines whose exports of one cohort differ in their bytes, which must form one batch.

**Tried.** Parts were made to join only with inputs of equal content. This bug's test then passed, and two others failed:
`test_copies_that_differ_in_their_bytes_form_one_batch_each_night`, and `test_part_never_uses_another_copy_of_a_cohort`. The change was undone.

**Was open: no rule on the reports can fix it.** A hash of the values in place of the bytes would repair only the first of those tests. The second gives two parts
one name, other values and their own output directories, and needs them to be one batch, so that the last part deletes the shared cohorts. The released
documents promise that. This bug's test has the same steps and needs two batches. Hosts, mounts and paths do not help, because the parts of one batch
differ in all of them. Only the user knows the difference, and `--name` is how they state it.

**Fixed** by the [explicit identity of runs](../run-identity.md). Copies that differ form one batch only with `batch_id`.

**Test.** `tests/cli/test_batch_identity.py`: `test_parts_of_two_sites_with_one_name_form_no_batch`.
