# headerless_first_row_dropped

**Found by** the client tester, a model. A headerless part of one row was taken for a header, and a first patient with only missing values for a
title.

**Cause.** Ignored text counted as names, a part without rows was never compared, and a title stayed skipped above data.

**Fix.** Ignored cells of an only row are no names. A part with a header among parts without one is refused. A label alone above headerless rows is
ambiguous, in both directions.

**Test.** tests/formats/test_text_shapes.py::test_only_row_is_not_a_header, the next, and one in test_partitions.py.
