# http_zarr_serial_chunk_probes

**Found by** the files tester, a model. 400 chunks behind HTTP with 20 ms a request took 44 s, against 5 s before known_k2_incomplete_input.

**Cause.** The listing and the probes of the chunks were serial, and made two requests a chunk at each opening.

**Fix.** HTTP is not listed. Chunks are probed with HEAD, 32 at once, and shard indexes are read likewise. With the probes of
change_during_read_undetected, the tester's script takes 6.4 s and 1,616 requests (416 before any check).

**Test.** tests/formats/test_container_storage.py::test_zarr_chunk_behind_http_is_probed_only_before_and_after_its_read.
