# hash_header_dropped_as_comment

**Found by** a tester, a model, at 81bf8f5.

**How it showed.** A header that started with `# meds` was dropped if the rows had row names or final delimiters. Named weights were then matched by position, with exit status 0. In a plain CSV the name became `meds`, and the pair was refused.

**Cause.** A `#` line was a header only if the next line had exactly as many cells, and its `#` was always removed.

**Fix.** The comparison allows for a row name, final delimiters and blank lines. A line with the form of prose stays a comment, unless the weights list its names. The `#` stays if the weights list only that spelling, or if it has R's quotes above row names. Treating every quoted `#` line as the header under `header=True` broke 189 reads in a sweep, and was dropped. Of 52,434 reads in that sweep, the 39,168 that were right stay right.

**Cost.** This fix made a comment such as `# source,EHR` above three columns of numbers a header, which silently removed the first column. [comment_with_comma_drops_first_model](comment_with_comma_drops_first_model.md) has the repair and the remaining cost.

**Open.** A separate upload knows no weights, and a bare array among a batch's models hides their names. There, unquoted `# meds age bmi` above `P0 3 54 27` is still a comment: `# by the age` has the same form. So is `# meds,age,bmi` above row names that are plain numbers.

**Test.** `tests/formats/test_hash_headers.py`, with an expected failure for the open case.
