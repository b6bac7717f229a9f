# The input contract

## Problem

Version 0.3.3 listed 20 kinds of wrong score with no error. Its readers guessed headers, row IDs and labels from names and values, and its matcher guessed again from
the flags that they left (`may_hide_ids`, `has_id_like_column`, `is_headerless`, `may_hide_header`, coordinates and selections). The coordinator had a second copy of those
guesses. Each repair moved the boundary of a guess, and caused another fault. Of 35 acceptance cases, 13 passed.

[docs/formats.md](../docs/formats.md) states the rules that replace them. This entry covers the matching. [contract-tables.md](contract-tables.md) covers the tables.

## How a reader gets a complete match

Some readings, such as a `#` header, are accepted only if the features' names equal the weights' row IDs. We compared these designs by reading the code, and built only the last.

| Option | Result |
|---|---|
| Give each reader a callback into the other input | `upload` has no other input. Two readers call each other. In a batch, one model would change how a cohort is read for every other. |
| Refuse such files always | Simplest, but every `numpy.savetxt` file with a header and every table of integer codes needs an option. |
| Read tentatively, and attach the refusal's text | No reader sees the other input. The text is stored with the labels, so `upload`, `multiply`, batches and coordinators raise the same error. |

`Refusals` in `chunks/labels.py` holds those texts, and `is_matched_by_name` raises them. `upload` does not know whether a table will be features or weights, so there is
a text for each use: integer patient IDs are fine in an output, and unproven as the IDs of weights.

The texts can quote labels and paths, so they are in the label chunks, and not in the metadata store. A coordinator therefore reads the label chunks of each matrix of weights
in a submission, and a product's manifest always lists both inputs' label chunks. The features' chunks, with their row IDs, are skipped if both digests are equal. We did not measure this cost.

Weights that the client has aligned carry no row IDs. Features with an unproven header would then fail the coordinator's check, so only for those do they carry them (`Layout.needs_complete_match`).

## Rules that changed while we built them

| First rule | Why it was wrong | Rule now |
|---|---|---|
| Weights without text IDs always need a complete match. | An array times a `Series` was refused, although one column cannot hide IDs. | One column of weights meets bare features by position. |
| An index that gives a complete match holds the IDs. | R's row numbers match features named 1, 2, 3, and so does a column of those codes in another order. | A column with the same numbers as the index is refused. Sums and sums of squares detect it in constant memory. |
| A first column that gives a complete match holds the IDs. | The first column of a 2 x 2 identity matrix matches features named 0, 1. | It does, unless the names count from 0 or 1. The choice changes the shape, so `upload` needs `id_column`. |
| pandas' default index is a label like any other. | Features named 2, 0, 1 with `match_by_position` would silently get other scores than in 0.3.3. | It gives a complete match only in its own order. |
| A bare axis meets only one order in a batch. | One misspelt model failed the other models' products of an array. | No name may have two positions. Only cohorts must also have the same names. |

Two mistakes were found by the new tests. `id_column=False` left the default index as labels, which reordered the weights. And after the first column became the IDs,
the remaining column counted as a vector, so a bare cohort in the same batch was scored because of another cohort's names.

## Matrices stored by earlier versions

Their labels open unchanged, and their flags map to axes without the old guesses:

| Stored | Axis |
|---|---|
| Text without a header; a table of weights without IDs | Unknown names: beside a named axis, they need `match_by_position`. |
| Weights with a column that looked like IDs; coordinates that differ from the labels | Undeclared: upload it again. |

A job's record now says `has_default_tolerance`, in place of `has_explicit_tolerance`. A record that lacks the field then counts as unchecked, and is not reused after an input is deleted.

## Deleted tests

The tests of `has_id_like_column`, of the patterns of headerless text, of unsorted positions such as `x1, x0`, and of the choice among coordinates tested guesses that no longer exist.
Their inputs, and those of the strict xfails, are now cases of `tests/client/test_matching.py`, `test_ambiguous_labels.py` and `test_stored_labels.py`, which expect a refusal that
names the option, and then the right scores. One input that a guess refused is now read: text with `header=False` meets weights named `x1, x0` by position, as an array always did.
