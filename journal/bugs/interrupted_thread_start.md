# interrupted_thread_start

**Found by** a tester, a model, at 1cb4d04, as a lead that was seen once.

**Symptom.** SIGTERM made a batch print a `KeyError` traceback from its thread pool. The exit status was right.

**Cause.** A signal that interrupts `Thread.start` leaves a running thread that the pool has not recorded, and does not join.

**Fix.** Each thread also records itself before it takes a call.

**Test.** `test_shutdown_joins_a_thread_whose_start_was_interrupted` in `tests/client/test_threads.py`.
