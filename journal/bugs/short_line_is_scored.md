# short_line_is_scored

**Found by** the scores tester, a model. A CSV that was cut inside its last line, or a line that lacked a cell, was scored if the last column was
unused or ignored.

**Cause.** `_resize_record` padded the line, and relied on a later report of missing values. Unused and ignored columns make none.

**Fix.** Every short line is refused, unless it lacks only a final delimiter. A line with an extra empty cell is refused too if the last column has
empty cells, since it may be shifted. Parts of a directory and `upload` share this parser.

A file without a final newline is refused as cut inside its last cell if it has a name of Spark's, or if its last number lacks digits that all those
above it have: 100 or more of them, or any in the default format of `numpy.savetxt`. tests/formats/test_part_names.py shows both.

**Open:** any other cut in the last cell. `to_csv` of the `sbp` 120 and 135 without its last three bytes equals `"\n".join` of the lines for 120 and
1. RFC 4180 allows a last line without a break, so refusing it would hit whole files.

**Test.** tests/formats/test_text_shapes.py::test_line_of_another_length_is_refused.
