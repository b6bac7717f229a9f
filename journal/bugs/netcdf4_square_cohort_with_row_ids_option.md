# netcdf4_square_cohort_with_row_ids_option

**Found by** a tester, a model, at 1cb4d04.

**Symptom.** An open square cohort that was uploaded with `row_ids` lost its `feature_names`, and was matched by position.

**Cause.** [A fix](netcdf4_square_weights_with_column_names_option.md) let `row_ids` skip the attribute, but `upload` does not know the side.

**Fix.** It is refused unless the row IDs share a label with the attribute, or the columns have names or an option.

**Cost.** Square weights whose `row_ids` drop or replace the attribute also need `column_names`.

**Test.** `test_row_ids_do_not_hide_the_attribute_of_a_square_cohort` in `tests/formats/test_netcdf4_attribute_labels.py`.
