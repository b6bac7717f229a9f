"""Lazy compilation of kernels, and their scratch memory.

A kernel takes only int64 arguments (addresses, sizes and strides in bytes), so it has one signature for every
dtype and memory layout. It checks nothing: its Python wrapper validates the arrays and keeps them alive.
"""

import functools
import sys
import threading
from collections.abc import Callable
from typing import Any, ClassVar, TypeVar, cast

import numpy as np
from numba.core.registry import cpu_target
from numba.extending import register_jitable
from numpy.typing import NDArray

import privmm.numpy_submodules  # noqa: F401
from privmm.field.code_cache import load_machine_code
from privmm.field.primes import Bytes

Function = TypeVar("Function", bound=Callable[..., Any])

CACHE_LINE_SIZE = 64
SCRATCH_SIZE = 4 << 20
_HUGE_PAGE_SIZE = 2 << 20

_thread_state = threading.local()


def _initialise_numba() -> None:
    """Load Numba's registries without its probe for SciPy's BLAS, which starts a thread per core."""
    name = "scipy.linalg.cython_blas"
    if name in sys.modules:
        return
    sys.modules[name] = None  # type: ignore[assignment]  # Makes the import fail.
    try:
        cpu_target.target_context.refresh()
    finally:
        del sys.modules[name]


_initialise_numba()


class Kernel:
    """A function that is compiled, or loaded from the disk cache, on first use. It runs without the GIL."""

    instances: ClassVar[list["Kernel"]] = []

    def __init__(self, function: Callable[..., int | None]) -> None:
        self.instances.append(self)
        self._function = function

    def __call__(self, *arguments: int) -> Any:
        return self.load_code()(*arguments)

    @functools.cache  # noqa: B019 (kernels are module-level objects)
    def load_code(self) -> Callable[..., Any]:
        return load_machine_code(self._function)


def define_subroutine(function: Function) -> Function:
    """Make `function` callable from kernels."""
    return cast(Function, register_jitable(error_model="numpy")(function))


def get_address(array: NDArray[Any]) -> int:
    """Return the address of the first element of `array`."""
    return array.ctypes.data


def allocate_aligned(size_bytes: int, alignment: int = CACHE_LINE_SIZE) -> Bytes:
    """Return uninitialised memory whose address is a multiple of `alignment`."""
    storage = np.empty(size_bytes + alignment, np.uint8)
    return storage[-get_address(storage) % alignment :][:size_bytes]


def get_workspace(size_bytes: int) -> Bytes:
    """Return aligned memory that is separate from the scratch memory, until this thread's next call."""
    if len(getattr(_thread_state, "workspace", ())) < max(1, size_bytes):
        _thread_state.workspace = allocate_aligned(size_bytes)
    workspace: Bytes = _thread_state.workspace
    return workspace[:size_bytes]


def get_scratch_address() -> int:
    """Return the address of the calling thread's SCRATCH_SIZE bytes of aligned memory."""
    if not hasattr(_thread_state, "address"):
        _thread_state.scratch = allocate_aligned(SCRATCH_SIZE, _HUGE_PAGE_SIZE)
        _thread_state.address = get_address(_thread_state.scratch)
    address: int = _thread_state.address
    return address
