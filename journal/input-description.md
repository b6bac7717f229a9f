# One description of an input

## The problem

Testers, who are models, found eleven ways to get a wrong score from 0.4.0 with no fault. Each lost one fact on one code path. A path knew its
partition keys, but its upload did not. A wide table refused blank IDs, but a long one did not. Text trimmed names, but Parquet did not.
`missing_features` and `missing_weights` then turned each lost name into a term of 0.

## The design

| rule | place |
|---|---|
| All that a match knows of an input is its labels and `Refusals`. Readers fill them, and an upload stores both. | `chunks/labels.py` |
| Names are matched in the form that text keeps. Outputs have them as written. | `normalize_name` |
| Every reader's IDs pass one check. A long table, which groups rows by ID, also refuses second spellings. | `format_ids`, `LongTable` |
| A term is 0 only if its name is in no other role and no near spelling. | `client/absent_names.py` |
| `multiply`, batches and packs judge each pair with one function. | `check_labels` in `client/scoring/models.py` |
| Every text file is decoded alike. | `formats/text/decoding.py` |

The stored format only gains fields, which earlier releases ignore, so no migration is needed. A matrix that 0.4.0 stored lacks the new facts,
and they cannot be derived from it.

## Options that were rejected

- **Trim every label in the readers.** Outputs would lose the padding of `CHAR(n)` IDs, and a join with the source would then miss its rows.
  Stored matrices would also keep their old names. **Refuse padded names** would refuse the documented pair of Parquet and CSV forever.
- **Match a near spelling.** That is a guess: `CO` and `Co` are different analytes.
- **Refuse float codes in a long table.** `428.0` is an ICD-9 code, and `NA` is sodium. So the weights decide: a listed code is read.
- **Compare an unlisted column with every weight.** A wide table may have both `co` and `CO`. Only in a long table can two spellings be one
  feature in different rows, so only there does a matched name count, unless another model of the batch lists the second spelling.
- **Remove all leading zeros.** Without dots, ICD-9 has both `04111` and `4111`. A side counts as having lost its zeros only if none of its
  names has one. The same holds for `250.10` and `250.1`.
- **Give the readers a connection, to read uploaded weights' names.** An input's key would then need the cluster. The record's digest suffices.

Storing a long table's refusal of positions would make the coordinator refuse its batches, because weights that the client has aligned are stored
without row IDs. So prepared features drop that refusal, and weights that are aligned with a stored long table keep their IDs.

A second tester then found [seven regressions](bugs/input_description_regressions.md) of this work.

## The test

`tests/client/test_source_equivalence.py` draws a cohort and a model, and changes them in one of 17 ways. It scores each through 13 kinds of
source, with all four settings of the two options, against an outcome that the change alone determines. On 0.4.0, 13 of the first 16 failed.
It also showed that `multiply` reported a shape for a `Matrix`, where a path got the differing names.

## Costs

CPU milliseconds of three alternated runs, on three cores of a busy machine.

| input | 0.4.0 | now |
|---|---|---|
| CSV of 10 rows | 3.9, 3.1, 3.1 | 3.8, 4.1, 3.5 |
| CSV of 1,000,000 x 4, with IDs | 1,113, 1,259, 1,074 | 1,211, 1,378, 1,470 |
| the same with `fill_missing` | 1,641, 1,691, 1,645 | 1,801, 1,934, 1,892 |
| the same as Parquet | 492, 538, 511 | 399, 365, 400 |
| long CSV of 3,000,000 cells | 6,328, 5,874, 5,868 | 6,230, 5,791, 6,387 |
| the same as Parquet | 4,053, 4,311, 3,741 | 4,292, 3,718, 4,407 |
| check of one pair: 20,000 features, 3,000 weights, both options | 61, 50, 46 | 81, 52, 59 |

The shared check of IDs costs narrow text 9% to 37%. `multiply` reads its weights once more if it aligns them and no other step has read
their names, as with only an intercept and integers.
