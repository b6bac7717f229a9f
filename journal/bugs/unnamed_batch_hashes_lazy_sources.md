# unnamed_batch_hashes_lazy_sources

**Found by** a tester, a model, as a lead.

**How it showed.** A `consumer` batch without a `name` read each Zarr, HDF5 or Dask array whole before its first job, and again for the upload.

**Cause.** The fix of [unnamed_repair_stays_unresolved](unnamed_repair_stays_unresolved.md) took every object with `__array__` to be in memory.

**Fix.** Only lists, NumPy arrays, frames, Arrow tables and loaded xarray arrays are hashed.

**Cost.** A failed batch of lazy objects needs a `name` for its rerun to resolve it. Nothing but its values identifies such an object. Paths are recognized as before.

**Test.** `tests/cli/test_batch_identity.py`: `test_unnamed_batch_reads_a_lazy_source_as_often_as_a_named_one`.
