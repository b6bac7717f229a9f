# An uploaded long table was matched by position

**Found by** the tester of scores, a model.

**Symptom.** Bare weights met the codes in alphabetical order: `[14270, 14170]` in place of `[2840, 3838]`.

**Cause.** The refusal was an attribute of the reader, which the upload did not store.

**Fix.** It is part of [one description of an input](../input-description.md), so `submit` and the coordinators refuse the pair
too.

**Same mistake.** Uploaded long weights, and the names in other roles.

**Cost.** A long table that 0.4.0 stored has no such mark, and nothing else shows its origin. It must be uploaded again.

**Tests.** `test_stored_long_table_is_matched_only_by_name` in `tests/client/test_absent_names.py`;
`test_outcome_does_not_depend_on_the_source` in `tests/client/test_source_equivalence.py`.
