# lead_oversized_input_is_read

**Found by** the fixer of batches, a model, from a list of untried leads.

**How it showed.** A 3,000,000 x 300,000 input was still being read after 20 s, in a batch and in `multiply` with `as_float`.

**Cause.** Only the upload checked the size, after the input was hashed or searched for decimals.

**Fix.** Opening an input checks its shape, and a file of over 1 GiB is opened before it is hashed. With `as_float`, this check assumes one byte an entry, so an input within 8 times the limit is refused only at its upload.

**Also tried.** These were refused clearly within 0.1 s: uploads beyond 2^31 - 1 rows or columns or 8,192 chunks, names of 201 characters, a deadline or TTL beyond 365 days, 10,100 jobs in a call, and an upload while 10,000 were open. Eight concurrent callers opened 10,006. A product beyond 256 GiB was refused only after its inputs were uploaded. `multiply` now checks it first, and a batch still does not. The limits on stored jobs, stored matrices, JSON bodies and `.npy` transfers were not tried.

**Test.** `tests/cli/test_batch_identity.py`: `test_oversized_input_is_refused_before_it_is_read`.
