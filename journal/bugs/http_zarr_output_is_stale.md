# http_zarr_output_is_stale

**Found by** the batch tester, a model.

**How it showed.** A Zarr array on a server without directory listings was scored once, and never again.

**Cause.** A failed listing became an empty one, so the key was the URL alone. The Zarr reader needs no listing.

**Fix.** An input whose files do not determine its content is identified by a hash of its values and labels, like an array in memory. That covers any failed listing, 403 included, and every Zarr array behind HTTP, where an index page can pass for a listing. The same hash names the upload that parts share, and is verified after an upload. A random key would be simpler, but such a batch could never resume. The cost is two more reads of such an input.

**Test.** `tests/cli/test_batch_versions.py`: `test_zarr_array_without_a_listing_is_identified_by_its_values`.
