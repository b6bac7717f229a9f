# A one-pass Arrow stream gave an empty result

**Found by** the scores tester, a model.

**Symptom.** `multiply` of Polars' `collect_batches()` with `as_float` returned no rows.

**Cause.** Only streams with `read_all` were kept in memory. The first read of any other consumed it, and nothing compared the reads.

**Fix.** `multiply` turns every Arrow stream into a table first, whatever the options. A batch cannot hold all its inputs, so it [compares
the reads](model_replaced_between_reads.md), and refuses such a stream.

**Test.** `test_one_pass_stream_gives_every_row` and `test_batch_refuses_a_one_pass_stream` in `tests/client/test_repeated_reads.py`.
