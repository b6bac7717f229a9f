# change_during_read_undetected

**Found by** the files tester, a model. A Zarr array behind HTTP, or the sources of a virtual dataset, were replaced during an upload and scored half
old and half new.

**Cause.** Only the listing of the input's own path was compared.

**Fix.** The versions of a Zarr array's chunks, and of HDF5 sources and external files, are compared after the last read. That covers open arrays and
lazy xarray objects too. It costs a listing, or over HTTP a HEAD request for each chunk. A server that sends neither an ETag nor a date shows no
change. A date has a resolution of 1 s, and the tester's script later failed once in three runs. The read now starts only after the second of the
newest chunk has passed. The server's `Date` header gives that time, for one more HEAD request. A file above 16 MiB, which is read in ranges, had no
such wait, and now has it too.

**Test.** tests/formats/test_container_storage.py: `test_storage_that_changes_during_the_read_is_refused`,
`test_rewrite_right_after_the_first_write_is_refused_over_http` and `test_file_behind_http_has_another_version_after_an_immediate_rewrite`.
