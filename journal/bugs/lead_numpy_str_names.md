# lead_numpy_str_names

**Found by** a tester, a model, as a lead. A `numpy.str_` as a matrix name, a job ID, a batch's input name or `intercept` raised `TypeError`.

**Cause.** It passes as a `str`, but msgspec encodes no subclass.

**Fix.** Requests encode any subclass as its text. Input names and `intercept`, which also go into keys, are converted when they are checked.

**Test.** tests/client/test_label_evidence.py::test_names_may_be_numpy_strings.
