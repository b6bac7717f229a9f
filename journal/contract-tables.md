# Headers and row IDs of tables

## Problem

The table readers of 45b55d6 chose headers and row IDs by what values and names look like: years, counters, digit counts,
prose in comments, and five patterns of ID names. Ten of the README's 20 kinds of wrong score concerned these readers.
The [bug entries](bugs/README.md) show that a wider guess refused ordinary files, and a narrower one scored others wrongly.

## Decision

The structure of a file chooses its reading, and an option resolves the rest. Values may refuse a file, but never choose.
A reader records a doubt as a message in `Refusals`, which is raised only by the use that it affects. So `multiply` accepts
a frame with ambiguous row IDs, and a batch that would write them refuses it.

The cost: text without a header needs `header=False`, and numeric IDs under a name such as `MRN` need `id_column`.

## Planned rules that proved wrong

| planned rule | counterexample | rule now |
|---|---|---|
| The header is the last record above the first number or `NA`. | Below `who,age`, the row `ann,unknown` becomes the header, and a patient is lost. The row `ann,` is refused although `fill_missing` is set. The names `na,k,none` count as data. | The header is the last record above the first number that names every column of numbers. Two such records of one width are refused. |
| A record with numbers is a header only after an empty cell, or with a complete match. | privmm writes `id,0,1` for unnamed models, and pandas writes `feature,0` for a Series. | `id`, `feature` and the `id_column` prove it too. `*_id` does so in features, or before `0,1,...`, because `site_id,0.5` may be a weight. |
| Any complete match proves a numeric header. | The genotypes `ann,2,0,1` equal the row numbers of any three weights. | Row numbers prove nothing. |
| Other text without a header needs `header`. | privmm's own CSV of a product without labels. | Such an output gets the metadata file of fixed-point outputs, which declares `dialect.header`. Adding a header instead would break programs that load the file. |
| Only `id` and `*_id` are names of IDs. | Uploaded weights `feature,risk` with numeric codes, and `risk,feature`. | `feature`, which `export_weights` writes, holds the IDs if it is first or text. Numeric codes still need a complete match. |
| `id_column=False` resolves weights without IDs. | It made pandas' unnamed index column a second model. | Unnamed leading columns are never values. |
| IDs beside an unused index must be unique. | `to_csv` of a table of visits has row numbers and a repeated `patient_id`. | Row numbers do not count as an unused index. |
| Several candidates are always refused. | `multiply` needs no IDs, and index levels are never values. | Several levels are refused only where IDs are written or matched. |
| A repeated numeric header is left to `row_count`. | Appended copies of `250,401,428` were refused, and would be scored. | A line that equals a header of 6 or more characters is refused unless `row_count` is set. |

## Comparison with 45b55d6

A model wrote 13,341 distinct tables with pandas, in 4 delimiters, 3 quoting modes, 6 layouts of IDs, 5 kinds of title and
5 patterns of missing values, and read each with `fill_missing` and no other reader option.

| 45b55d6 | now right | now refused | now wrong |
|---|---|---|---|
| right | 9,049 | 149 | 0 |
| refused | 1,984 | 2,143 | 4 |
| wrong | 0 | 0 | 12 |

Of 25 sampled new refusals, 22 were tables without any value. All 16 wrong readings are one case: spaces as the delimiter, numeric IDs
without a name, and a single column that is empty. Those bytes are also a valid single column with trailing spaces.

## What remains undecidable

| input | check |
|---|---|
| a file that is cut inside its last cell | `sha256` |
| blank first or last rows of one column; a short repeated numeric header; lost or stale parts | `row_count` |
| a second header row of numbers below a text header | `row_count` |
| an Arrow table that was sorted and then saved as Parquet, with its IDs in metadata | `preserve_index=True` |
| a metadata file that is denied and cannot be listed | save with `as_float`, or as Parquet |
| distinct dates in the first column, or a distinct `site_id`, beside an unused column of patients | `id_column`; the output shows the chosen column's name |

45b55d6 refused some inputs of the third and the last kind, by the look of their values or names.

## Refusals added after the review

A second model compared 70 inputs with 45b55d6, and found five kinds of wrong result. Each now has a check that only refuses.

| input | check | rejected alternative |
|---|---|---|
| `code,7,3` or `2020,2021` below a header of text | Only the first rows have an ID without digits, or nothing but years. | Refusing at the read would refuse the weights `intercept, x1, x2`, so the refusal applies only to features. |
| `numpy.savetxt` names with another delimiter, or above another comment | The comments have a word for each column. | Refusing every comment also refused `# export`. |
| Dates or `site_id` beside an unused `patient` or `MRN` | The unused column has a person's name, and the chosen one has none. | Refusing beside any distinct unused column would refuse `patient_id` beside `name`. |
| `column_names=False` or `row_ids=False` on a table with labels | Always refused. | The planned rule made the axis bare, which silently changed scores that 45b55d6 had matched by name. |
| Text without a header beside the weights `x1, x0` | The IDs are permuted positions. | Refusing arrays too broke two tests of the documented match by position. |

`test_false_makes_a_named_axis_bare` pinned the planned rule, and now expects the refusal.

## Deleted tests

These pinned a guess. `test_headers.py`, `test_row_ids.py` and `client/test_table_contract.py` test the rules that replace them.

- `test_hash_headers.py`: prose in comments.
- In `test_text.py` and `test_text_shapes.py`: years, codes, counters and quarters as evidence, and text without a header or an option.
- In `test_tables.py`, `test_unused_columns.py` and `test_partitions.py`: names of persons, and the only key of one-row files as an ID.

The checks that only refuse stay: truncation, `Total` rows, ambiguous dots and late zero-padded IDs. Without them, those files would be scored wrongly.
