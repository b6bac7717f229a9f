# A long table scored blank IDs as one patient

**Found by** the tester who worked from other projects' bug reports, a model.

**Symptom.** Rows whose ID was only spaces were summed.

**Cause.** The long reader had a check of its own, which did not trim.

**Fix.** Every reader passes its IDs through `format_ids`.

**Same mistake.** A code such as `NULL` was read as an unused one. It is now refused unless a weight has that name, as sodium's
`NA` may.

**Tests.** `test_blank_id_is_refused` in `tests/formats/test_long_tables.py`; `test_outcome_does_not_depend_on_the_source` in
`tests/client/test_source_equivalence.py`.
