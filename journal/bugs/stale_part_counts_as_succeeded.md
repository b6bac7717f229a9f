# stale_part_counts_as_succeeded

**Found by** the tester of the batch fixes, a model. Version 0.2.0 has it too.

**How it showed.** Both parts had succeeded in one directory. Part 0, or a run without parts, then wrote outputs of another cohort version. After that version was reverted and only part 1 ran, the batch was `succeeded`. That run's summary did name the stale file.

**Cause.** A part outdates another only if its own previous report had other inputs, or if that part's own records have changed since it finished.

**Tried.** A part was made to report another's run as lost if it found one of that run's outputs stale. Both cases then passed. But two machines whose copies of a cohort differ in their bytes find each other's outputs stale too, so their batch was no longer complete. The change was undone.

**Fix.** Two rules, of which neither applies to such copies:

- A part reports another's run as lost if that part recorded an output of the current inputs, and the file is now recorded as from others.
- When an outdated part runs again, it outdates a part that has other inputs and started before the inputs last changed. That is already the rule for joining a batch.

**Was open in part.** The second rule needs the input's change time, so it misses a revert behind a URL, or by renaming a directory. The reports and ledgers then equal those of two machines
of which one has exported its copy again, and those must form one batch.

**Fixed** by the [explicit identity of runs](../run-identity.md). A part counts only if its inputs have the newest part's content. No time is compared.

**Test.** `tests/cli/test_batch_identity.py`: `test_part_with_outputs_of_a_reverted_cohort_counts_as_not_started`, and the same for a URL.
