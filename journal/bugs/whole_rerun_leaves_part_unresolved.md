# whole_rerun_leaves_part_unresolved

**Found by** a tester, a model, at 68faa7e.

**Symptom.** A batch succeeds, and one part alone recomputes a changed model. A complete rerun without parts leaves that part's batch in `batch_problems`.

**Cause.** The rerun found its earlier report current, and sent none.

**Fix.** It always reports if a part has used its directory.

**Test.** `test_complete_rerun_resolves_a_batch_of_which_one_part_ran` in `tests/cli/test_batch_identity.py`.
