# lead_forger_with_result_bits

**Tried** by the fixer of the scheduler, a model, with the forger of `tests/cluster/forger.py`, which knows the piece check's vectors, as one of exactly 2T + 1
workers. The cases were a stored and a streamed product, an inner dimension of 300,000, a wide product, and a stored and a streamed product beyond
`result_bits`.

**Ruled out.** The forger was excluded in all six. Products within the bound were exact, and the others failed with the `result_bits` error.

By reading, a shard examines one cell a plan. If that cell is honest and beyond the bound, a forgery in another is not attributed. The job then fails anyway.
