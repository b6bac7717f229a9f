"""Exact, private, verified matrix multiplication on untrusted workers."""

import concurrent.futures.thread  # noqa: F401  Its import fails once the main thread has returned.
import importlib
from typing import TYPE_CHECKING, Any

from privmm.errors import ClusterUnavailableError, InvalidInputError, JobFailedError, PrivmmError

if TYPE_CHECKING:
    from privmm.client import Client, Job, Matrix, as_completed
    from privmm.client.scoring.export import export_weights
    from privmm.deploy.local.cluster import LocalCluster

# Imported on first use, so that a worker process loads no client or coordinator code.
_LAZY_MODULES = {
    "Client": "privmm.client",
    "Job": "privmm.client",
    "Matrix": "privmm.client",
    "as_completed": "privmm.client",
    "export_weights": "privmm.client.scoring.export",
    "LocalCluster": "privmm.deploy.local.cluster",
}

__all__ = [
    "Client",
    "ClusterUnavailableError",
    "InvalidInputError",
    "Job",
    "JobFailedError",
    "LocalCluster",
    "Matrix",
    "PrivmmError",
    "as_completed",
    "export_weights",
]


def __getattr__(name: str) -> Any:
    if name not in _LAZY_MODULES:
        raise AttributeError(f"module 'privmm' has no attribute {name!r}")
    return getattr(importlib.import_module(_LAZY_MODULES[name]), name)
