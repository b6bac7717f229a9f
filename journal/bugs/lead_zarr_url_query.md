# lead_zarr_url_query

**Found by** a tester, a model, as a lead, and reproduced on a local cluster. `a.zarr?night=2` was scored from `a.zarr`. A signed URL got 403, and one
with a password 401.

**Cause.** The store was opened with the URL that messages show, which has neither a query nor a password.

**Fix.** `http_versions.py` adds both to each request. The store's own path, which Zarr's errors quote, has neither, and queries are removed from
libraries' errors.

**Test.** tests/formats/test_container_storage.py::test_each_zarr_request_has_the_password_and_the_query.
