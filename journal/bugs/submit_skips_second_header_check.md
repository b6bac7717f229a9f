# `submit` scored a second header row as a patient

**Found by** the client tester, a model.

**Symptom.** The output had a first patient `year`, but only if the weights had the features' order.

**Cause.** With equal digests of the labels, neither the client nor the coordinator reads the features' refusals.

**Fix.** Features with that refusal get no digest, like undeclared ones. Reading every cohort's labels at each submission was
rejected: they hold all of its row IDs.

**Same mistake.** The client's cache of aligned weights, which has the digest as its key.

**Cost.** A matrix that 0.4.0 stored keeps its digest, and must be uploaded again.

**Tests.** `test_equal_names_do_not_skip_the_refusal_of_a_second_header` in `tests/client/test_stored_labels.py`.
