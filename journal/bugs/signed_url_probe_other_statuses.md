# signed_url_probe_other_statuses

**Found by** the files tester, a model. No CSV could be read from a server that answers an unsigned request with 400 or 409.

**Cause.** Only 401 and 403 counted as a denial of the metadata file.

**Fix.** All four do.

**Test.** tests/formats/test_locations.py::test_unsigned_request_may_fail_with_another_status.
