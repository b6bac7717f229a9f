# known_k30_unused_text_column

**Found by** the project's own review, by a model. A column of text that no model listed was refused without `missing_weights`.

**Cause.** Readers learned the models' names only with that option.

**Fix.** In `multiply` and a batch it is left out. That needs a column with an ID's name, or the text might be the IDs. A numeric column without a
weight is still refused, as promised, and `upload` knows no models.

**Test.** tests/client/test_label_evidence.py::test_text_column_that_no_model_lists_is_left_out.
