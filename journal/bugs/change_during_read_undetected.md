# change_during_read_undetected

**Found by** the files tester, a model. A Zarr array behind HTTP, or the sources of a virtual dataset, were replaced during an upload and scored half
old and half new.

**Cause.** Only the listing of the input's own path was compared.

**Fix.** The versions of a Zarr array's chunks, and of HDF5 sources and external files, are compared after the last read. That covers open arrays and
lazy xarray objects too. It costs a listing, or over HTTP a HEAD request for each chunk. A server that sends neither an ETag nor a date shows no
change. A date has a resolution of 1 s, and the tester's script later failed once in three runs. The read now starts only after the second of the
newest chunk has passed. That uses the client's clock, so a server whose clock is behind keeps the gap.

**Open.** `test_rewrite_is_refused_over_http_if_the_server_clock_is_behind` is an expected failure. Untried: the reply's `Date` header, which fsspec does not return.

**Test.** tests/formats/test_container_storage.py::test_storage_that_changes_during_the_read_is_refused.
