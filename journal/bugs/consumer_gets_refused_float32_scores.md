# A consumer got every float32 block of a refused product

**Found by** a tester, a model, on 0.4.0.

**Symptom.** With a `tolerance` that float32 cannot meet, the error came after the last block.

**Cause.** Blocks were withheld only for the refusals of the coordinator and of the conversion, and not for those of the link and the dtype.

**Fix.** `Job._may_refuse` covers all three. The units alone show whether a score may exceed the range of float32.

**Same mistake.** A consumer that stopped at the last row got a bound without the rounding to float32. The bound now covers the blocks so far.

**Cost.** With a numeric tolerance and a link or float32, a consumer gets its first block once the product is complete. A product above 16 MiB waits in `TMPDIR`.

**Tests.** Both `test_*float32*` in `tests/cli/test_batch_consumers.py`.
