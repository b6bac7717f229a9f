# numpy_import_race_fails_read

**Found by** `test_promises_hold_under_scheduling_faults`, in one of four complete runs of the suite at 68faa7e on a loaded machine.

**Symptom.** A batch failed both pairs of a valid `.npy` file: "Cannot read ...: maximum recursion depth exceeded". No output was wrong.

**Cause.** NumPy imports `numpy.ma` on first use, and a batch opens its inputs on several threads. Python marks a submodule as initialized before it binds it in its package (CPython issue 149728).
A thread that uses `np.ma` in between recurses in NumPy's `__getattr__`. The failed run left no traceback. A forced thread switch there gives the same error from the reader.

**Fix.** The readers and the kernels import `numpy.ma`, `numpy.rec` and `numpy.random` with their modules. That also covers pandas, a coordinator's `np.median`, and Numba in a worker.

**Cost.** Those imports took 16 ms in one measurement.

**Test.** `tests/formats/test_concurrent_imports.py`. The audit's test is unchanged.

**Unexplained.** An earlier `.ci/run` at 68faa7e failed too, and its log was lost. This bug may have been its cause.
