"""Compilation of every kernel ahead of its first call."""

from privmm.field import (  # noqa: F401
    bilinear_forms,
    crt,
    gemm,
    ghash,
    integer_check,
    packed_rows,
    polynomial,
    slice_evaluation,
    tasks,
)
from privmm.field.jit import Kernel


def compile_kernels() -> None:
    """Compile every kernel, or load it from the disk cache. Processes forked afterwards share the code."""
    for kernel in Kernel.instances:
        kernel.load_code()
