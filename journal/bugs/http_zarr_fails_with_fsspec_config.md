# http_zarr_fails_with_fsspec_config

**Found by** the second files tester, a model. With any fsspec configuration of HTTP, each Zarr URL failed with a TypeError. A regression of
lead_zarr_url_query.

**Cause.** The file system's constructor did not take the configured keywords.

**Fix.** It forwards them.

**Test.** tests/formats/test_container_storage.py::test_zarr_over_http_uses_the_configuration_of_fsspec.
