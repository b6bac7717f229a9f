# A token from a restored cluster directory gave a known name a second point

**Found by** the tester of the operator's tools, a model, in 0.4.0.

**Symptom.** The name joined with the copy's next free point, which another worker had. One machine had then held two points.

**Cause.** A join took the token's point, unless a provisioner had admitted the name.

**Fix.** A join takes [the name's known point](../worker-names.md). A new name gets its token's point only if no other name has it.

**Test.** `test_restored_registry_changes_no_point_and_repeats_none` in `tests/deploy/test_worker_names.py`.
