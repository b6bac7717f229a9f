# A thread could not upload once the main thread had returned

**Found by** the API tester, a model.

**Symptom.** An upload from a non-daemon thread raised "cannot schedule new futures after interpreter shutdown".

**Cause.** Every `ThreadPoolExecutor` refuses work once the main thread returns, before Python waits for the other threads.

**Fix.** The client has its own small `ThreadPool`, which is also its event loop's default executor. Its threads end when idle, so it needs
no exit hook.

A hook that waits for the user's threads ahead of the standard one would also have covered the pools of other libraries, such as Zarr's. But
it needs a private API, and it deadlocks with a thread that joins the main thread.

Zarr decodes, and fsspec resolves host names, on the default executors of their own event loops. Each now gets a `ThreadPool` through asyncio's
`set_default_executor`, of the size that it had. That is done at the first use, because the main thread may return during a read.

**Test.** `tests/client/test_threads.py`.
