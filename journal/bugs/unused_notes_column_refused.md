# unused_notes_column_refused

**Found by** the scores tester, a model. Notes of several lines made space the delimiter, a long note passed the csv module's limit, and quotes
escaped with a backslash were refused.

**Cause.** The delimiter was chosen by physical lines, and the parser had its default settings.

**Fix.** Records vote, and the sample ends with a whole record. The module's limit, which is global to the process, is raised to that of a line.
Backslash escapes are used only if they make an irregular segment regular.

**Test.** tests/formats/test_text_shapes.py::test_free_text_in_an_unused_column.
