# lead_stray_quotes

**Found by** a tester, a model, as a lead. In an unquoted TSV, a note that began with a quote and a later one that ended with one merged the rows
between them.

**Cause.** Those bytes are also one valid quoted cell.

**Fix.** A record is refused if each of its lines is a whole row with numbers in the used columns.

**Test.** tests/formats/test_text_shapes.py::test_stray_quotes_do_not_merge_rows.
