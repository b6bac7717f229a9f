# ordinary_text_now_refused

**Found by** the tester of the format fixes, a model. Three files that the release scored were refused: (a) a comma-separated column with `100` and
`41.199`, (b) a note with `\"` between semicolons, (c) a quoted note of two lines with commas and numbers.

**Cause.** (a) The rule for `987` beside `1.234` applied to every delimiter. (b) The delimiter's detection always took `\"` for an escape. (c) A line
with more cells than a row counted as a whole row.

**Fix.** (a) Commas between cells exempt a file, unless it also has decimal commas. (b) Each delimiter is tried with the escapes that the parser would
use. (c) Only empty cells may follow a whole row.

**Test.** tests/formats/test_text_shapes.py::test_dot_among_hundreds_is_a_decimal_mark_between_commas, and the next.
