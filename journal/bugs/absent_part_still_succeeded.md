# absent_part_still_succeeded

**Found by** the tester of batches, a model.

**How it showed.** A batch in two parts was `succeeded` with one current output: after other options had replaced one part's outputs, and after the directory was deleted between the parts.

**Cause.** A part's ledger named only its latest finished run, and only the names of its outputs were counted.

**Fix.** The ledger keeps the last finished run of each set of options, with a key of its output records. A part that finds other records reports that run as lost.

**Open in part.** A deleted directory leaves no ledger. Two machines with one host name and output path send the same reports, and their batch would never be complete if that absence counted. Telling them apart needs an identity of the mount, which was not tried. Another part's truncated output also still counts, until that part runs.

**Test.** `tests/cli/test_batch_identity.py`: `test_part_whose_outputs_were_replaced_counts_as_not_started`, and `test_part_whose_directory_was_deleted_counts_as_not_started`, an expected failure.
