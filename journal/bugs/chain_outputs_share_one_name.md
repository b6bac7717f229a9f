# chain_outputs_share_one_name

**Found by** the tester of the scoring fixes, a model.

**How it showed.** `export_weights` named all three outputs of a `ClassifierChain` `risk_[0 1]`.

**Cause.** A multi-output `classes_` is a list of arrays, which were used as suffixes.

**Fix.** Such outputs are named by index.

**Test.** `tests/client/test_export.py`: `test_outputs_of_a_classifier_chain_are_named_by_index`.
