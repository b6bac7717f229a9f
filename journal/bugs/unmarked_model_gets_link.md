# A model that has lost its mark gets the logistic link

**Found by** a model that read the manual. **Open.**

**Symptom.** `link="logistic"` gives wrong probabilities for a multinomial table that an earlier release exported, or whose index name `pandas.concat` dropped.

**Cause.** The index's name is the only mark.

**Proof that no reader can tell.** A logistic model and a regressor with the same coefficients were exported without the index's name. Both CSV files have the same bytes. One must be scored, and the other refused.

**Attempt.** A multinomial model's weights might sum to 0 over its classes. Relative to the largest weight, the sum was 6e-16 with an L2 penalty. It was 0.9 with L1, 2.8 for LDA and 2.0 for an SVM, and a regressor has one column.
So that guess finds one model of five. Demanding a positive mark would refuse every array and every table from another tool, which the manual accepts. A mark in a column's name would rename the outputs' columns.

**Test.** `test_link_refuses_a_multinomial_model_that_has_lost_its_mark` in `tests/cli/test_batch_links.py`, an expected failure.
