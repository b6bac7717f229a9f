# A second header row of a long table gets a score

**Found by** a tester, a model, on 0.5.0. A fix caused it: 0.4.0 refused these files.

**Symptom.** sqlcmd's line of dashes, or `Patient ID,Lab code,Result`, became a patient with the intercept as its score.

**Cause.** The value of an unlisted code is not parsed, so nothing refused that row.

**Fix.** A row is refused if it shares nothing with the others: its ID has no other code, its code has no other ID, and no other patient's ID has its format. A format is the set of an ID's characters, with all digits alike and all letters alike. This also finds comments and footers, at any line and in any file format. The refusal does not depend on the models.

**Rejected.** A first fix refused rare IDs without a digit and without a used code. It missed `# Exported 2024-05-01`, and refused hexadecimal pseudonyms such as `fade`. A rare code alone, or an unusual ID alone, is common in real tables.

**Cost.** For 3,000,000 shuffled cells, three alternated runs on a busy machine took 3.1, 3.3 and 3.7 CPU-seconds before and 3.3, 3.9 and 3.1 after as CSV. As Parquet they took 1.8, 1.2 and 2.6, and 2.3, 2.1 and 2.2.

**Limit.** `Patient,Lab,Result` passes if the real IDs have only letters too. So does a footer other than a total that has a real code, as in a wide table, or one ID with several codes.

**Tests.** `test_further_header_of_a_long_table_gets_no_score` in `tests/client/test_absent_names.py`; `test_row_that_shares_nothing_with_the_others_is_refused`, `test_patient_may_have_a_rare_code_or_an_unusual_id` and `test_rare_id_without_digits_may_have_only_unused_codes` in `tests/formats/test_long_tables.py`.
