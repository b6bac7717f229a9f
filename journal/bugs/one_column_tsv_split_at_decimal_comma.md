# one_column_tsv_split_at_decimal_comma

**Found by** the tester of the format fixes, a model. A `.tsv` file of `0,5` below `risk, 10 years` became two models. A regression of splitting a
`.tsv` file that has no tab.

**Cause.** A comma in every line overrode the suffix, and decimal commas were checked only without a header.

**Fix.** The suffix holds if only the header has a space after its comma, or if `decimal=","` is set. Other such files get the check of headerless
ones. A `.csv` or `.txt` file with such a header is refused if its values are like `1,05`, or all halves and quarters.

**Test.** tests/formats/test_text_shapes.py::test_comma_in_the_name_of_one_column_is_no_delimiter.
