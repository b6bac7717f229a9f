"""Compare AVX-512 tunings of the task kernel call by call, so that a busy host slows all of them alike.

Usage: python benchmarks/alternatives/task_tunings.py [DURATION_S]
It prints GMAC/s for each second of CPU time. See journal/worker-time.md.
"""

import importlib
import sys
import time

import numpy as np

# Strassen levels, tile rows, tile vectors and Winograd rows.
TUNINGS = [(0, 5, 4, 3), (1, 5, 4, 3), (2, 5, 4, 3), (1, 8, 2, 4), (2, 8, 2, 4), (0, 4, 4, 2), (1, 6, 4, 0)]
SHAPES = [(139, 20_000, 2000), (278, 10_000, 2000)]


def load_kernel(fields):
    """Import a separate copy of the field package, compiled without the disk cache."""
    for name in [name for name in sys.modules if name.startswith("privmm")]:
        del sys.modules[name]
    cache, tuning, jit = (
        importlib.import_module(f"privmm.field.{n}") for n in ("code_cache", "tuning", "jit")
    )
    jit.load_machine_code = lambda function: cache._compile(cache._create_dispatcher(function))
    tuning.TUNING, jit.SCRATCH_SIZE = tuning.Tuning(*fields, 1, 0), 8 << 20
    return importlib.import_module("privmm.field.packed_gemm")


def main():
    kernels, generator = {fields: load_kernel(fields) for fields in TUNINGS}, np.random.default_rng(0)
    for row_count, inner, width in SHAPES:
        left = generator.integers(-2025, 2026, (2, row_count, inner), np.int16)
        right = kernels[TUNINGS[0]].PackedMatrix.allocate((2, inner, width))
        right.data[:] = generator.integers(-2025, 2026, right.data.size, np.int16)
        outputs = {fields: np.empty((2, row_count, width), np.int16) for fields in TUNINGS}
        for fields, kernel in kernels.items():
            kernel.multiply_packed(left, right, outputs[fields])
            assert np.array_equal(outputs[fields], outputs[TUNINGS[0]]), fields
        times_s = {(fields, 1): [] for fields in TUNINGS} | {(TUNINGS[0], 2): []}
        stop_at = time.monotonic() + float(sys.argv[1] if sys.argv[1:] else 20)
        while time.monotonic() < stop_at:
            for (fields, thread_count), samples in times_s.items():
                started_s = time.process_time()
                kernels[fields].multiply_packed(left, right, outputs[fields], thread_count)
                samples.append(time.process_time() - started_s)
        for (fields, thread_count), samples in times_s.items():
            work = left.size * width / 1e9
            print(
                f"{row_count} rows, {fields}, {thread_count} threads: "
                f"mean {work / np.mean(samples):.1f}, best {work / min(samples):.1f}",
                flush=True,
            )


if __name__ == "__main__":
    main()
