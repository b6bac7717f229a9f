"""The disk cache of compiled kernels. It only saves time: a damaged or unusable cache means compiling again.

Numba neither syncs nor checks its cache files, and damaged machine code could crash a process or make an
honest worker return wrong pieces. So each kernel has a digest file, which is also its compilation lock.
"""

import fcntl
import functools
import hashlib
import logging
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numba
from numba.core.registry import cpu_target

# The target triple, CPU name and CPU features that Numba compiles for.
TARGET = cpu_target.target_context.codegen().magic_tuple()

_logger = logging.getLogger(__name__)
_create_dispatcher = functools.partial(numba.njit, nogil=True, error_model="numpy")


def _compute_cache_key() -> str:
    """Hash the target and this package's source. Numba itself only watches the file of the kernel."""
    digest = hashlib.sha256(repr((TARGET, numba.__version__, sys.version)).encode())
    for path in sorted(Path(__file__).parent.glob("*.py")):
        digest.update(path.read_bytes())
    return digest.hexdigest()[:16]


_CACHE_KEY = _compute_cache_key()


def _compile(dispatcher: Any) -> Callable[..., Any]:
    code: Callable[..., Any] = dispatcher.compile((numba.int64,) * dispatcher.py_func.__code__.co_argcount)
    return code


def _compile_with_cache(dispatcher: Any) -> Callable[..., Any]:
    """Load the kernel if its files match their digest. Otherwise one process at a time replaces them."""
    directory, name = Path(dispatcher.stats.cache_path), dispatcher.py_func.__qualname__
    digest_path = directory / f"{name}.digest"

    def list_files() -> list[Path]:
        return sorted(directory.glob(f"*.{name}-*.nb[ic]"))

    def compute_digest() -> bytes:
        return hashlib.sha256(b"".join(path.read_bytes() for path in list_files())).digest()

    def is_intact() -> bool:
        try:
            return digest_path.read_bytes() == compute_digest()
        except FileNotFoundError:
            return False

    if not is_intact():
        with digest_path.open("ab") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            if not is_intact():
                for path in list_files():
                    path.unlink()
                code = _compile(dispatcher)
                digest_path.write_bytes(compute_digest())
                return code
    return _compile(dispatcher)


@functools.cache
def _warn_once(reason: str) -> None:
    remedy = "set NUMBA_CACHE_DIR to a writable directory, so that later starts do not compile again"
    _logger.warning("kernel_cache_unusable", extra={"reason": reason, "remedy": remedy})


def load_machine_code(function: Callable[..., int | None]) -> Callable[..., Any]:
    """Return `function`, compiled for int64 arguments or loaded from the cache. It runs without the GIL."""
    function.__qualname__ = f"{function.__name__}_{_CACHE_KEY}"  # Numba names the cache files after it.
    try:
        dispatcher = _create_dispatcher(function, cache=True)
    except RuntimeError:
        _warn_once("no cache directory is writable")
    else:
        try:
            return _compile_with_cache(dispatcher)
        except OSError as error:
            _warn_once(str(error.strerror))
    return _compile(_create_dispatcher(function))
