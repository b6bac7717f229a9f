# unnamed_index_levels_give_sites_as_ids

**Found by** a tester, a model, at 78df4f1.

**Symptom.** The scores of `pd.concat({"north": a, "south": b})` had the sites as row IDs, and no patients.

**Cause.** An unnamed index level of text took precedence over a numeric level and over a column `patient`.

**Fix.** Such a level is refused if one of its labels has several values in an unused column such as `patient`, within one batch of rows.
Of 588 generated tables, 12 changed, all with sites as row IDs.

**Cost.** That column is decoded, and such a table needs `id_column`.

**Open.** Patient numbers in an unnamed level. Refusing every unnamed level that repeats also refused 21 correct tables, such as
`pd.concat({"p1": visits_1, "p2": visits_2})`, whose numeric level holds row numbers.

**Test.** `test_sites_do_not_replace_a_patient_column` in `tests/client/test_ambiguous_labels.py`. `test_sites_do_not_replace_a_numeric_level` is expected to fail.
