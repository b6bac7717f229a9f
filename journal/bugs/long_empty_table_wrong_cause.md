# A long table without rows was blamed on the weights' labels

**Found by** the tester who worked from other projects' bug reports, a model.

**Symptom.** "Label the other input", although it was labelled.

**Cause.** No code means no shared name, and that had one message.

**Fix.** The refusal says that the table has no rows.

**Same mistake.** With the ID and the code swapped, the message now names the order of `long`.

**Tests.** `test_long_table_without_rows_is_named_as_the_cause` in `tests/client/test_absent_names.py`.
