# interrupt_is_lost

**Found by** the fixer of batches, a model, from one failure of `test_rerun_adopts_the_jobs_of_an_interrupted_run`.

**How it showed.** On overloaded cores, 1 of 97 batches ignored SIGINT. Its main thread was still in the wait for its groups.

**Cause.** Python runs a handler only on the main thread, and a wait without a timeout wakes only if the signal interrupts its system call. It does not if another thread gets the signal, or if the signal just precedes the call. Which of these happened is not known.

**Fix.** The waits for a batch's groups, for a request and for jobs wake every 0.5 s. The same load then lost none of 625 signals.

**Test.** `tests/client/test_interrupts.py`.
