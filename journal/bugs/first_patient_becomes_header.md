# A first patient with `NA` and `<5` became the header

**Found by** the client tester, a model.

**Symptom.** R's header was skipped as a title, and each patient got the next one's score.

**Cause.** `<5` counted as a name, and two possible headers were refused only if they had the same width.

**Fix.** A censored value, like a missing one, does not make a record a header. Adjacent candidates of other widths are refused if
both are quoted as R writes them, if the first ends with a delimiter, or if the second spells a null. Counting `NA` as a number
was rejected: it is also a column's name for sodium.

**Cost.** An unquoted R table whose first patient has only words has the form of a title above a header. Named weights refuse it,
but bare ones do not.

**Still open.** That case is `title_or_r_header` in the strict xfail of [the undecidable inputs](known_k8_to_k17.md).

**Tests.** `test_first_patient_without_a_number_is_not_the_header` in `tests/formats/test_headers.py`;
`test_censored_values_are_no_header` in `tests/formats/test_headers.py`.
