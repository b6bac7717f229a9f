# lead_takeover_remnants

**Found by** a tester of the batch fixes, a model, by reading [the lease file's](superseded_run_overwrites_outputs.md) code.

| Lead | Outcome |
|---|---|
| A superseded run deletes a spool that its successor has adopted, which then fails. | Fixed: it checks its lease between writing its records and the deletion. |
| A takeover with fewer models aborts only the uploads of its own outputs. | Fixed: a later run lists the uploads of each of its keys, since MinIO lists none under a directory. Before, an old score remained. |
| On MinIO, the directory was deleted before the rerun. | Fixed by the same change. Before, the superseded run replaced the output and then deleted it. |
| After a takeover with fewer models, a rerun on a temporary cluster finds all outputs complete. | Fixed: the takeover deleted the lease, so the rerun aborted nothing. A takeover now also aborts the uploads of recorded outputs that no part of its batch has. That costs one listing for each. It is [skipped while another part has a lease](restarted_part_aborts_other_part.md). |
| One failed listing of uploads skips the remaining aborts. | Fixed: the other keys are tried, until 8 have failed, so that a denial or an outage costs few requests. The failed key's own upload is not aborted, as if that were denied. |

**Test.** `tests/cli/test_batch_arbitration.py`: `test_superseded_run_leaves_its_spool_to_the_later_run`,
`test_rerun_aborts_uploads_that_are_listed_only_by_exact_key`, and the three after it.
