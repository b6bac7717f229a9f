# quoted_comment_drops_first_model

**Found by** a tester, a model, at ea5d24b. [A fix](hash_header_dropped_as_comment.md) caused it.

**Symptom.** Three models below the comment `"# model","ridge"` gave the scores of two, with no error.

**Cause.** Any quoted `#` line with one cell fewer than the rows was a header, so the first column became row names.

**Fix.** Numeric row names need R's quotes, or weights that list the header's names.

**Test.** `test_quoted_comment_keeps_first_column` in `tests/formats/test_hash_headers.py`.
