# http_zarr_serial_chunk_probes

**Found by** the files tester, a model. 400 chunks behind HTTP with 20 ms a request took 44 s, against 5 s before known_k2_incomplete_input.

**Cause.** The listing and the probes of the chunks were serial, and made two requests a chunk at each opening.

**Fix.** HTTP is not listed, and probes and shard indexes are requested at Zarr's concurrency. The tester's script now takes 8.0 s and 1,216 requests
(416 before the check).

**Test.** tests/formats/test_container_storage.py::test_zarr_chunk_behind_http_is_probed_once.
