# lead_takeover_remnants

**Found by** a tester of the batch fixes, a model, by reading [the lease file's](superseded_run_overwrites_outputs.md) code.

| Lead | Outcome |
|---|---|
| A superseded run deletes a spool that its successor has adopted, which then fails. | Fixed: it checks its lease between writing its records and the deletion. |
| A takeover with fewer models aborts only the uploads of its own outputs. | Fixed: a later run lists the uploads of each of its keys, since MinIO lists none under a directory. Before, an old score remained. |
| On MinIO, the directory was deleted before the rerun. | Fixed by the same change. Before, the superseded run replaced the output and then deleted it. |
| After a takeover with fewer models, a rerun on a temporary cluster finds all outputs complete. | Open: the takeover deleted the lease, so the rerun aborts nothing. No fix was tried. |

**Test.** `tests/cli/test_batch_arbitration.py`: `test_superseded_run_leaves_its_spool_to_the_later_run`, and
`test_rerun_aborts_uploads_that_are_listed_only_by_exact_key`, whose last case is an expected failure.
