# comment_with_comma_drops_first_model

**Found by** a tester, a model, at 18c5a72. A regression of c3f1b8a, the fix of `hash_header_dropped_as_comment`.

**How it showed.** Weights from `np.savetxt` with the comment `# Trained on 12,000 patients` and three models gave the scores of the last two, with exit status 0. `# alpha,0.01` above three columns was refused.

**Cause.** A comment with one cell fewer than the rows became the header, and the first column became row names, even if it held decimals.

**Fix.** A number counts as a row name only if the `#` line is quoted or the weights list its names. Above text IDs, final delimiters or a blank line, named weights decide: the line is a header if they list one of its names, also in lower, upper or title case. In a file of weights it is a comment again. Otherwise it is a header if most cells are names and no number or bracket is split, and is refused if the next row, such as `who,30,60`, may be the header. Of 8,960 reads in a sweep, the 8,168 with the right values at 81bf8f5 have them again.

**Cost.** A real header of this form is skipped, as at 81bf8f5, if the weights list none of its names. Without the weights' names, `# source,EHR` above `P0,3,54` or `3,54,` still names the columns (48 reads in the sweep), and is refused above `P0,3,54,`.

**Not changed.** A comment with exactly as many cells as the next row of numbers is NumPy's header. A header of numbers below it is then read as data (280 reads), and so is `# 1,2` above `P0,3` (24).

**Test.** `tests/formats/test_hash_headers.py`, with expected failures for a numeric header below a comment, and for numeric row names.
