# cancel_of_unknown_retirement_succeeds

**Found by** a tester, a model, at 1cb4d04.

**Symptom.** `retire --cancel` with a misspelled name printed "takes work again" and exited with 0, and the retirement continued.

**Cause.** Only the start of a retirement checked the name.

**Fix.** A cancellation without a retirement makes the same check. Repeating one for a known coordinator still succeeds.

**Test.** `test_retirement_leaves_two_coordinators` in `tests/api/test_operations.py`.
