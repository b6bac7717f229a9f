# absent_part_reported_succeeded

**Found by** the batch tester, a model.

**How it showed.** On a second night, part 1 never started, and the status counted its report of the first night as a success.

**Cause.** A batch in parts was identified by names and options alone, and no report said which inputs it was about.

**Fix.** A report has a `PartIdentity`: keys of its destination, and of the content of each part's inputs. The cluster chooses a starting part's batch by it, and marks the reports that the new run makes outdated (`batch_membership.py`). An outdated report counts as not started, so its part's matrices are kept too.

| Option | Outcome |
|---|---|
| Put the inputs' content into the batch ID | No server logic, but machines whose exports differ in their bytes would never form one batch, and a repaired model would discard the other parts' reports. |
| Count attempts under one ID | Two sites still share a record, so one hides the other's failure. |
| **The cluster chooses, by ledger, destination, content, and then name and time** | Passes all cases. |

The last rule cannot tell two sites with one `--name` from two machines with different exports. If their parts alternate, they are paired wrongly, but every report stays in view: see [sites_with_one_name_are_paired](sites_with_one_name_are_paired.md).

**Test.** `tests/cli/test_batch_identity.py`: `test_part_of_the_previous_night_counts_as_not_started`, and the three tests after it.
