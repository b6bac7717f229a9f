# row_ids_of_another_group

**Found by** the scores tester, a model. The controls' scores were under the IDs in `cases/patient_id`.

**Cause.** Any text vector of the right length was taken.

**Fix.** A vector belongs to the matrices of the innermost group around it that has one of its length. Another group's vector is refused and not
ignored, since ignoring shared column names would match by position. Row IDs that two matrices of one shape could own are refused, also in `.npz`, and
so is `sex` beside a numeric `patient_id`.

**Test.** tests/formats/test_container_labels.py::test_text_that_may_not_be_the_row_ids_is_refused.
