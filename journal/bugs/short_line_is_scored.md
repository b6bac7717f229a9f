# short_line_is_scored

**Found by** the scores tester, a model. A CSV that was cut inside its last line, or a line that lacked a cell, was scored if the last column was
unused or ignored.

**Cause.** `_resize_record` padded the line, and relied on a later report of missing values. Unused and ignored columns make none.

**Fix.** Every short line is refused, unless it lacks only a final delimiter. A line with an extra empty cell is refused too if the last column has
empty cells, since it may be shifted. Parts of a directory and `upload` share this parser. A file that is cut inside the last cell of a line still
cannot be told from one without a final newline.

**Test.** tests/formats/test_text_shapes.py::test_line_of_another_length_is_refused.
