# unset_device_keeps_masks

**Found by** the operator tester, a model, at 68faa7e.

**Symptom.** After `set-policy` unset `entropy_device`, a product that fitted only without the unused stored masks waited until its deadline.

**Cause.** Unused masks were deleted only while the policy had a device.

**Fix.** They are also deleted if any sharing has stored masks. The tester's script now gets its product.

**Cost.** A job that is refused disk space scans the sharings in the mirror, also in a cluster without a device.

**Test.** `test_unused_masks_are_deleted_for_a_product_*` in `tests/coordinator/test_admission.py`.
