# A fill value such as 2.125 was refused as an ambiguous cell

**Found by** the client tester, a model.

**Symptom.** The error quoted a cell that the file does not have.

**Cause.** Fill values were written into the cells before the check of their dots.

**Fix.** The check sees only the file's own cells.

**Same mistake.** Conversely, the fill value 2.5 hid a real ambiguity, such as `1.234` beside `987`.

**Cost.** See [the measurements](../input-description.md#costs).

**Tests.** `test_fill_value_is_no_evidence_of_the_dialect` in `tests/formats/test_unused_columns.py`.
