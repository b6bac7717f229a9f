# A slow consumer of packed models ran on hundreds of threads

**Found by** a tester, a model, on 0.4.0.

**Symptom.** With 400 models, a million rows and 0.1 s a call, 310 calls ran at once, and the client grew by 4.9 GiB.

**Cause.** Calls may wait for each other, so another one started whenever a call had taken 20 ms.

**Fix.** All packs share a limit of 32 calls and an eighth of `client_memory`. A limit grows only when no call has started or returned for 5 s, and that timeout then doubles. The same batch now has 12 calls, and grows by 340 MiB. A fixed limit would deadlock calls that wait for each other.

**Cost.** Such calls wait 5 s if there are over 32, and 15 s if there are over 256. Each doubling of their memory doubles the wait. Calls that take turns for over 5 s each look the same, and raise the limit in proportion to their time.

**Tests.** `test_slow_calls_for_packed_models_are_limited` and the next in `tests/cli/test_batch_consumers.py`.
