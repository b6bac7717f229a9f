# Packing added a line `0` to a CSV without labels

**Found by** a tester, a model, on 0.4.0.

**Symptom.** With an eighth unnamed model, each output got a header `0`, which `numpy.loadtxt` reads as a score.

**Cause.** A pack kept the reader's column names, with pandas' default ones. An upload removes those.

**Fix.** A pack takes each model's names from the labels that its upload would have.

**Tests.** `test_default_column_names_give_no_header` in `tests/cli/test_batch_adoption.py`.
