# patient_column_dropped_for_site_id

**Found by** the tester of the format fixes, a model. `study_id,patient,age` was scored under the study's ID, without the patients. The release
refused it. A regression of known_k30_unused_text_column.

**Cause.** Unlisted text was left out as soon as any column had an ID's name.

**Fix.** An ID whose name is not a person's is refused beside omitted text that is named like a person, or beside any omitted text if it repeats. The
same mistake with `missing_weights="zero"` was in the release. There, both conditions must hold, so that a distinct `study_id` beside a name is still
scored.

**Test.** tests/formats/test_unused_columns.py::test_site_id_does_not_replace_an_unread_patient_column, and the next.
