# http_body_cut_is_scored

**Found by** the client tester, a model. A CSV of up to 16 MiB was scored although its HTTP body, which had no length, ended early.

**Cause.** Only ranges were compared with their expected size.

**Fix.** A whole body must have the size that the server stated for the file.

**Test.** tests/formats/test_locations.py::test_body_that_ends_early_is_refused.
