# A Zarr URL lost its query

**Found by** a tester, a model.

**Symptom.** `cohort.zarr?version=1` was read without its query, so another version was scored with exit status 0.

[lead_zarr_url_query](lead_zarr_url_query.md) has the cause, the fix and the tests.
