# Regressions of the fixes to the readers

**Found by** a tester, a model, who compared [those fixes](../input-description.md) with 0.4.0. None was released.

| bug | symptom and cause | fix | test |
|---|---|---|---|
| `bool_sparse_counts_repeats` | A repeated `True` was summed to 3. SciPy's product counts it, but its `toarray` does not. | Refused, with a step for each reading | `test_repeated_boolean_entries_are_ambiguous` |
| `label_list_gets_cohort_encoding` | A UTF-8 list of names was decoded as its cp1252 cohort, so `größe` lost its term. | A file that an option names gets `encoding` only if it is not UTF-8 | `test_option_files_in_utf8_are_read_beside_another_encoding` |
| `long_ignore_index_drops_code` | `ignore_columns=3` meant a column, and dropped the code 3. A container accepted a misspelt name. | Both are refused | `test_number_in_ignore_columns_is_a_code_only_if_it_is_no_index`, `test_ignore_columns_applies_to_any_array` |
| `long_object_float_codes_lose_terms` | An object column was converted to text, which hid its floats. | Mixed types are refused again, now by name | `test_numbers_that_may_have_lost_zeros_are_refused` |
| `long_padded_code_is_duplicate` | Two paddings of a code became two columns of one name. | Codes are normalized before they are indexed | `test_paddings_of_a_code_are_one_code` |
| `long_similar_codes_cannot_be_scored` | Two models listed `428` and `428.0`. Each was refused, and the advice dropped both terms. | A code that any model lists is no second spelling | `test_code_that_another_model_lists_is_no_second_spelling` |
| `quoted_title_is_refused` | A quoted title passed for R's header. `Feature (a)` passed for the export's mark. | A line that starts with an ID's name is no row; the mark must start with `not` | `test_quoted_title_above_a_header_with_an_id_name`, `test_feature_with_a_suffix_holds_values` |

The tester also showed that text with the code `250.1` loses the term of `250.10`, as in 0.4.0. Lost trailing zeros now count like leading ones.

**The common mistake.** Four of the seven accepted or reread an input in order to remove a refusal, where that reading was a guess.

**Still refused.** A header of only censored values, and a quoted title above a quoted header without an ID's name, need `header` or `skip_rows`.
With public features or `match_by_position`, the other models' codes are not consulted.
