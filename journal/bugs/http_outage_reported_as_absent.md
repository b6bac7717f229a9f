# An HTTP input whose server answered 503 "did not exist"

**Found by** the client tester, a model.

**Symptom.** The exit status was 1 in place of 75.

**Cause.** fsspec raises `FileNotFoundError` for any failure of its request.

**Fix.** `make_request`, which every remote call uses, raises a transient error unless the server denied the file or reported it
absent.

**Same mistake.** By reading, the same failure hid a fixed-point table's metadata file.

**Tests.** `test_http_outage_is_not_an_absent_file` in `tests/formats/test_locations.py`.
