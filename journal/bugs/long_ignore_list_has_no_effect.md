# `ignore_columns=hb,bmi` leaves out no code of a long table

**Found by** a tester, a model, on 0.5.0. It is in 0.4.0 too.

**Symptom.** The terms of both codes stayed in the score, with no error.

**Cause.** The option is one name, and a long table accepts a name that it lacks.

**Fix.** A name that is no code is refused if one of its comma-separated parts is.

**Cost.** A real name such as `Glucose, fasting` is refused for a table that has only `Glucose`, since `hb, bmi` looks the same. `test_absent_code_with_a_comma_may_be_ignored` in `tests/formats/test_long_tables.py` is an expected failure.

**Test.** `test_codes_to_ignore_are_not_taken_for_one_name` in `tests/client/test_absent_names.py`.
