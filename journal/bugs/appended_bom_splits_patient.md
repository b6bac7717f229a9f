# A byte order mark in appended rows split a patient

**Found by** the tester who worked from other projects' bug reports, a model.

**Symptom.** Patient `1` scored 1, and a patient that looked the same scored 10.

**Cause.** Only the file's first mark was removed.

**Fix.** `text/decoding.py` decodes every text file, and removes a mark at the start of any line.

**Same mistake.** Wide tables wrote the mark into their output's IDs. Lists of labels and tables of fill values ignored
`encoding`, and the lists also UTF-16's mark.

**Tests.** `test_marks_of_appended_writes_are_no_part_of_a_label` in `tests/formats/test_encodings.py`.
