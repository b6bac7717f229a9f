# A long frame with integer and text IDs split its patients

**Found by** a tester, a model.

**Symptom.** `pandas.read_csv` gave the IDs `5` and `"00000005"` from different chunks of one file. 300,001 patients got 375,713 scores.

**Cause.** Each batch of rows had one type, and was converted to text alone.

**Fix.** A frame's whole column of IDs or codes is refused if it mixes types. The error advises `dtype=str`.

**Same mistake.** Once such a column is saved as text, its `5` and `005` are different IDs, as the manual states. No reader can tell.

**Test.** `test_ids_whose_type_changes_between_batches_are_refused` in `tests/formats/test_long_tables.py`.
