# HTTP multiplied a pair that the Python client aligns

**Found by** the API tester, a model.

**Symptom.** Features with pandas' default column names, and weights whose index holds those names in another order, were multiplied by
position over HTTP.

**Cause.** The server compared the digests of the labels, and accepted any pair that lacked one. Default names have no digest.

**Fix.** If only one side has a digest, the server reads the label chunks, and refuses what the client would reorder or refuse. That
includes named features with a table of weights that has no IDs. Storing a digest for default names would have missed the matrices that are
already stored. The client now sends `match_by_position`, which it used to apply alone. Pairs with both digests, or with a bare array, cost
no read.

**Test.** `test_http_matches_by_position_only_where_the_client_does` in `tests/api/test_product_guards.py` compares the server with the
client.
