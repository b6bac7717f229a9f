# A restarted job was refused by its own margin

**Found by** a tester, a model.

**Symptom.** After an upload of 1 MB and a restart, the holder of a reservation was refused, and small jobs took the space.

[small_products_take_reserved_space](small_products_take_reserved_space.md) has the cause, the fix and the tests.
