# first_text_column_beats_patient

**Found by** the scores tester, a model. With the columns `date,patient`, every score was under the date.

**Cause.** Later columns were examined only if the first was no candidate.

**Fix.** Behind a first column or a named index that does not name a person or an ID, a column named like a person is a second candidate if it holds
text or no model uses it. `patient_id,name` still needs no option. All table formats share the rule.

**Test.** tests/formats/test_tables.py::test_leading_text_does_not_replace_a_patient_column.
