# A new plan lost its disk space

**Found by** a tester, a model.

**Symptom.** After the loss of a worker, the margin refused a grid's oldest job, and a client that read in order deadlocked.

[small_products_take_reserved_space](small_products_take_reserved_space.md) has the cause, the fix and the tests.
