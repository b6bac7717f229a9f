# A second header row in a later part was scored

**Found by** the client tester, a model.

**Symptom.** A patient `year`, if its file was not the directory's first.

**Cause.** A directory had only its first file's refusals.

**Fix.** It takes this refusal from any part. A later part's unproven header needs none: it must have the first part's names.

**Tests.** `test_second_header_of_a_later_part_is_refused` in `tests/client/test_stored_labels.py`.
