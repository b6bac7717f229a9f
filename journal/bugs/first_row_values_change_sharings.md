# first_row_values_change_sharings

**Found by** a tester, a model, at 78df4f1.

**Symptom.** A batch shared a model once if two values of a cohort's first row were equal, and twice if not. Workers could see that bit.

**Cause.** [A fix](id_column_skips_headerless_checks.md) put a flag that depended on those values into `Layout`, which selects the scales and the stored weights.

**Fix.** `may_be_header` reads only row IDs. `Layout` is as at c15d9a6, and `check_headerless_features` runs for each pair.

**Cost.** Labels gain the optional fields `is_headerless` and `may_hide_header`, which older versions ignore. `multiply` reads the labels once more if it scales or aligns such text itself.

**Test.** `test_headerless_text_shares_its_models_with_arrays` in `tests/client/test_matching.py`.
