# throttled_probe_counts_as_lost_chunk

**Found by** the second files tester, a model. A server's limit of 16 requests had a whole array refused for lost chunks. A regression of
http_zarr_serial_chunk_probes.

**Cause.** 32 probes ran at once, and fsspec turns each failure into FileNotFoundError.

**Fix.** Probes use Zarr's own concurrency, 10 by default, and a failed one raises its cause.

**Test.** tests/formats/test_container_storage.py::test_failed_probe_is_not_an_absent_chunk.
