# lead_urls_differ_in_query

**Found by** a tester (a model), by reading.

**How it showed.** On a running cluster, `a.npy?night=5` kept the scores of `a.npy?night=1`, which had the same size and date.

**Cause.** The key omits a query, which may be a signature.

**Fix.** An HTTP URL with a query is identified by [its values](http_zarr_output_is_stale.md). With the query in the key, a newly signed URL could never resume a batch.

**Test.** `tests/cli/test_batch_versions.py`: `test_urls_that_differ_only_in_their_query_are_told_apart`.
