# `retire` claimed the erasure of a detached disk

**Found by** the tester of the storage fixes, a model.

**Symptom.** The command said that the coordinator held no data, and its volume returned with all chunks.

**Cause.** A directory that could not be listed passed for an empty one.

**Fix.** The erasure fails, after deleting the keys, unless the chunk directory can be listed and is on the device that
it had at the start. A coordinator that was started without its volume cannot know of it.

**Test.** `tests/deploy/test_retirement.py::test_retire_claims_no_erasure_of_a_detached_disk`.
