# date_column_beats_participant

**Found by** the files tester, a model. With `date,participant` and `missing_weights='zero'`, each score was written under the date.

**Cause.** The names of a person's column lacked `participant` and `pseudonym`.

**Fix.** They are added, with the suffix `num`. A name in no pattern, such as `pid`, still follows the documented rules.

**Test.** tests/formats/test_text_shapes.py::test_date_does_not_replace_a_later_column_of_persons.
