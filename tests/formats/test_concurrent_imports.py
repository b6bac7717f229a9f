"""NumPy imports some submodules on first use. Two threads that do so at once can raise RecursionError."""

import subprocess
import sys

import pytest

# Another thread uses each submodule when that is initialized, and not yet an attribute of its package.
SCRIPT = """
import importlib._bootstrap as bootstrap
from concurrent.futures import ThreadPoolExecutor

import numpy as np

{setup}

load_module = bootstrap._load_unlocked


def load_and_access(spec):
    module = load_module(spec)
    if spec.name.rpartition(".")[0] == "numpy":
        executor.submit(getattr, np, spec.name.rpartition(".")[2]).result()
    return module


bootstrap._load_unlocked = load_and_access
with ThreadPoolExecutor() as executor:
    {statement}
"""


@pytest.mark.parametrize(
    ("setup", "statement"),
    [
        ("from privmm.client.formats import open_source", "list(open_source(np.eye(2)).iterate_blocks(1))"),
        ("import privmm.client", "import pandas; pandas.isna(pandas.Series([1.0]).to_numpy())"),
        ("import privmm.coordinator.node", "np.median(np.eye(2), axis=0)"),
        ("import privmm.worker.node, numba", "numba.typeof(np.eye(2))"),
    ],
    ids=["reader", "pandas", "coordinator", "worker"],
)
def test_first_use_of_a_numpy_submodule_is_thread_safe(setup, statement):
    script = SCRIPT.format(setup=setup, statement=statement)
    process = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert process.returncode == 0, process.stderr
