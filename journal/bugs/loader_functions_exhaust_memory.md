# loader_functions_exhaust_memory

**Found by** the tester of the batch fixes, a model.

**How it showed.** A batch of 40 function sources held up to 32 of their matrices at once.

**Cause.** A `MatrixReader` and its `read_blocks` closure referred to each other, so only the cycle collector freed the array.

**Fix.** `MatrixSource` takes the closure from the reader, which ends the cycle for every format.

**Test.** `tests/cli/test_batch_consumers.py`: `test_matrices_of_function_sources_are_freed_without_the_cycle_collector`.
