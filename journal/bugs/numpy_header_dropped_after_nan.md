# numpy_header_dropped_after_nan

**Found by** the scores tester, a model. NumPy's `# a,b` was skipped as a comment if the first row ended in `nan`, so weights were matched by
position.

**Cause.** Only the last cell of the next line decided whether that line was data.

**Fix.** The whole line decides, which also covers a last cell of text. In a single column `# a` stays a comment, which changes no value; with
`header=True` it is now the header, where the first value used to be.

**Test.** tests/formats/test_text_shapes.py::test_numpy_header_above_missing_values.
