# A run of other cohorts turned a failed batch into a succeeded one

**Found by** a tester, a model, on 0.4.0.

**Symptom.** A batch failed for an empty subdirectory. A run of another directory took its ID, and the failure vanished.

**Cause.** A rejected entry had no products, so the manifest listed nothing as missing, and any run covered it.

**Fix.** A rejected entry counts as an input whose products are missing. Its deletion or its export resolves the batch.

**Same mistake.** Other cohorts also took the ID of a succeeded batch, and replaced its list of products. A run now continues a batch only if they have an input name in common on each side.

**Tests.** `test_other_cohorts_leave_a_rejected_input_in_view` and the next in `tests/cli/test_batch_identity.py`.
