# lead_takeover_remnants

**Found by** a tester of the batch fixes, a model, by reading [the lease file's](superseded_run_overwrites_outputs.md) code.

| Lead | Outcome |
|---|---|
| A superseded run deletes a spool that its successor has adopted, which then fails. | Fixed: it checks its lease between writing its records and the deletion. |
| A takeover with fewer models aborts only the uploads of its own outputs. | Not run. The others are not its outputs, and a later run that has them lists the directory's uploads. MinIO lists none there, so on it this stays open, like a deleted directory. |

**Test.** `tests/cli/test_batch_arbitration.py`: `test_superseded_run_leaves_its_spool_to_the_later_run`.
