# The decimal mark of a long table

## The problem

Every row of a wide table has every feature, so its first lines are a fair sample. Those of a table that is sorted by code have one feature.
Four rules used a sample, and testers, who are models, broke each:

| rule | failure |
|---|---|
| All values of the first 200 lines | [An unlisted `250.1` made `3,250` 3250.](bugs/unlisted_code_sets_decimal_mark.md) |
| The used values of those lines | A file that starts with an unlisted code was refused. |
| The first 200 used values | [Whole numbers first refused a later `5,5`.](bugs/long_decimal_commas_are_refused.md) |
| Unused cells of the first 200 lines make a dot ambiguous | [A later `13,5` was not seen, so `7.500` was 7.5.](bugs/late_decimal_commas_are_ignored.md) |

## The rule

The sample is the whole file. Used values decide the mark. A decimal comma in any other cell, or in another part, only makes `7.500` ambiguous.
That is the rule of a wide table, and the same function applies it.

A scan reduces the used values to one example of each shape: the text, with every digit but a leading 0 replaced by 1. Its result is kept for each
file and set of unused codes. The serial start of the pass and the setting `skips_values` are gone.

## Options that were rejected, without measurements

- **Collect the shapes of each code in the pass over the labels.** That saves the scan, but holds files x codes x shapes.
- **One format for all parts.** One site's `13,5` would turn another site's `7.400` into 7400.
- **End the scan at the first proof of a mark.** A later value may be the first with a thousands separator.
- **Let unused cells decide.** They may be lists or diagnoses. So `"250,000"` stays ambiguous if only unlisted codes have values such as `5.4`.

## Cost

CPU seconds for a CSV file of 3,000,000 cells, in three alternated runs on a busy machine. With `decimal` or `thousands` there is no scan.

| read | before | now |
|---|---|---|
| the first, with the labels | 2.67, 2.49, 2.40 | 3.53, 3.54, 3.21 |
| each later one | 1.34, 1.41, 1.08 | 1.53, 1.30, 1.16 |
