# lead_whole_text_refused

**Found by** a tester, a model, as three leads.

| input | cause | result |
|---|---|---|
| A sorted CSV without a final newline | Its first rows all had decimals, and its last had none. | Fixed: a nearby row that is as short cancels that evidence. |
| CSV parts with two unlisted text columns that are empty in different parts | One part had to show all of them as text. | Fixed: each may be text in any part. |
| The headerless first row `0,45,120,130,Other`, with no other `Other` in the sample | numeric_header_scored_as_patient | Still needs `header=False`. `to_csv(index=False)` writes the same bytes for a frame with those column names. |

**Test.** In tests/formats: `test_sorted_file_without_a_final_line_break_is_read`, `test_unlisted_text_columns_may_be_empty_in_different_parts` and
`test_increasing_numbers_that_may_be_a_header_are_refused`.
