# numeric_header_scored_as_patient

**Found by** the second files tester, a model. `0,30,60,120,sex` and a quoted header of numbers became a patient. A regression of
headerless_first_row_still_dropped.

**Cause.** Missing cells had been the only evidence of these headers.

**Fix.** Three or more increasing integers are ambiguous if missing cells decide, or if they start at 0 beside a name that its column of
categories lacks. Other numeric headers remain known_k1_numeric_labels.

**Test.** tests/formats/test_text_shapes.py::test_increasing_numbers_that_may_be_a_header_are_refused.
