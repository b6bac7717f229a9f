"""The CPU time of a product on one core of this machine, by the best method that needs no cluster."""

import functools
import importlib.util
import math
import os
import subprocess
import sys

_BLAS_SIZE = 768
_MAX_SPARSE_DENSITY = 0.25
"""Above it, BLAS is faster on any machine."""
_MAX_TIMED_WIDTH, _MAX_TIMED_ENTRY_COUNT, _TIMED_MAC_COUNT = 4096, 1 << 24, 1 << 26
_S_PER_RESULT_ENTRY = 1e-9


def _time_product(setup: str) -> float:
    """Return the CPU time of `a @ b` after `setup`. Only a new process can be limited to one thread."""
    threads = dict.fromkeys(("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS"), "1")
    program = (
        f"import numpy, time, timeit; {setup}; "
        "print(min(timeit.repeat(lambda: a @ b, timer=time.process_time, number=1, repeat=3)))"
    )
    return float(subprocess.check_output([sys.executable, "-P", "-c", program], env=os.environ | threads))


@functools.cache
def measure_blas_speed() -> float:
    """Return float64 multiply-adds a second."""
    return _BLAS_SIZE**3 / _time_product(f"a = b = numpy.ones(({_BLAS_SIZE}, {_BLAS_SIZE}))")


@functools.cache
def _measure_sparse_speed(inner_count: int, width: int) -> float:
    """Likewise for a CSR matrix times a dense one of this shape, whose size decides the cache misses."""
    row_count = 1 + _TIMED_MAC_COUNT // (256 * width)
    return (256 * row_count * width) / _time_product(
        f"import scipy.sparse; b = numpy.ones(({inner_count}, {width})); n = {256 * row_count}; "
        f"columns = numpy.random.default_rng(0).integers(0, {inner_count}, n); "
        f"a = scipy.sparse.csr_array((numpy.ones(n), columns, range(0, n + 1, 256)), ({row_count}, len(b)))"
    )


def estimate_local_product(shape: tuple[int, int, int], densities: tuple[float, float]) -> tuple[float, str]:
    """Return the CPU time and the name of the method. `densities` are the factors' fractions of nonzeros."""
    mac_count = math.prod(shape)
    methods = [(mac_count / measure_blas_speed(), "BLAS")]
    for density, width in zip(densities, (shape[2], shape[0]), strict=True):
        if density < _MAX_SPARSE_DENSITY and importlib.util.find_spec("scipy"):
            # Rounded shapes keep the number of measurements small.
            width = min(max(16, 1 << width.bit_length() - 1), _MAX_TIMED_WIDTH)
            speed = _measure_sparse_speed(
                min(1 << shape[1].bit_length(), _MAX_TIMED_ENTRY_COUNT // width), width
            )
            cpu_s = density * mac_count / speed + _S_PER_RESULT_ENTRY * shape[0] * shape[2]
            methods.append((cpu_s, "SciPy's sparse product"))
    return min(methods)
