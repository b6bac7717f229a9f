# absent_part_still_succeeded

**Found by** the tester of batches, a model.

**How it showed.** A batch in two parts was `succeeded` with one current output: after other options had replaced one part's outputs, and after the directory was deleted between the parts.

**Cause.** A part's ledger named only its latest finished run, and only the names of its outputs were counted.

**Fix.** The ledger keeps the last finished run of each set of options, with a key of its output records. A part that finds other records reports that run as lost.

A deleted directory leaves no ledger, and two machines with one host name and output path look the same. So a report also has a key of the boot ID and of the
mounts above the directory, and lists the parts that have a ledger there. An ended part with the same key and no ledger counts as not started.

**Cost.** A directory that is archived between two parts looks deleted, so that batch shows as incomplete. Give each part its own path.

**No fix was left** if the machine restarted in between, or if the parts ran on two machines: their reports then equal those of parts with their own directories, which must form one batch.
A report describes a run, so an output that is damaged later also still counts, until its part runs again.

**Fixed** by the [explicit identity of runs](../run-identity.md). Two machines with one output path state their batch with `batch_id`.

**Test.** `tests/cli/test_batch_identity.py`: `test_part_whose_directory_was_deleted_counts_as_not_started`.
