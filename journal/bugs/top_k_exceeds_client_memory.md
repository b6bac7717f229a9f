# Each product of `--top-k` took half of `--client-memory`

**Found by** a tester, a model, on 0.4.0.

**Symptom.** Six models of 4,000 columns with 5,000 ranks took 4.5 GiB, with a limit of 3.

**Cause.** The limit was checked for each product alone.

**Fix.** A job costs its fraction of that half in the batch's budget of jobs, so only as many are submitted as fit. The same batch now peaks at 1.24 GiB. Waiting for memory at delivery was rejected: a job's unread blocks can keep the job that holds the memory from being computed. Writing the product to disk first needs the space that `--top-k` is meant to save.

**Same mistake.** The four threads that split a pack count together, and adopted jobs count too.

**Cost.** Fewer jobs overlap: with the default memory and 4,000 columns, about 50 at 100 ranks, and 4 or 5 at 1,000.

**Tests.** `test_ranks_of_all_products_share_half_of_client_memory` in `tests/cli/test_batch_links.py`.
