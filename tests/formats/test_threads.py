"""Readers are not disturbed by what other threads import or parse."""

import ast
import gc
import io
import subprocess
import sys

import numpy as np
import pandas as pd
import pytest
import scipy.sparse

from privmm.npy_header import read_npy_header
from tests.formats.reading import read_matrix
from tests.formats.test_binary_inputs import VALUES, WRITERS

SPARSE_WRITERS = {
    f"{name}.npz": lambda path, values, name=name: scipy.sparse.save_npz(
        path, scipy.sparse.coo_array(values).asformat(name)
    )
    for name in ("coo", "bsr", "dia")
}
NUMPY_WRITERS = {name: write for name, write in (WRITERS | SPARSE_WRITERS).items() if ".np" in name}


@pytest.mark.parametrize("name", NUMPY_WRITERS)
def test_header_is_read_while_other_code_builds_a_syntax_tree(tmp_path, name):
    """Python 3.11 has one recursion counter for all syntax trees, and a collection can switch threads."""

    def build_syntax_tree(phase, info):
        ast.parse("1")

    NUMPY_WRITERS[name](tmp_path / name, VALUES)
    read_matrix(tmp_path / name)  # Completes the imports.
    thresholds = gc.get_threshold()
    gc.callbacks.append(build_syntax_tree)
    gc.set_threshold(1, 1000, 1000)
    try:
        rows = read_matrix(tmp_path / name)[0]
    finally:
        gc.set_threshold(*thresholds)
        gc.callbacks.remove(build_syntax_tree)
    assert rows == VALUES.tolist()


@pytest.mark.parametrize("version", [(1, 0), (2, 0), (3, 0)])
@pytest.mark.parametrize("dtype", ["?", ">i2", "u8", "f2", "U3", "S5", "M8[ns]"])
@pytest.mark.parametrize(("shape", "order"), [((), "C"), ((3,), "C"), ((0, 2), "C"), ((3, 2), "F")])
def test_header_agrees_with_numpy(version, dtype, shape, order):
    array = np.zeros(shape, dtype, order)
    np.lib.format.write_array(file := io.BytesIO(), array, version)
    file.seek(0)
    assert read_npy_header(file) == (shape, order == "F", array.dtype)
    assert len(file.read()) == array.nbytes


def encode_header(text):
    return io.BytesIO(np.lib.format.magic(1, 0) + len(text).to_bytes(2, "little") + text.encode())


def test_header_of_another_writer():
    text = '{"shape":(2L,3L),"fortran_order":True,"descr":"<i2"}\n'
    assert read_npy_header(encode_header(text)) == ((2, 3), True, np.dtype("<i2"))


@pytest.mark.parametrize(
    "fields",
    [
        "'descr': '<i2', 'shape': (2, 3)",
        "'descr': '<i2', 'fortran_order': 1, 'shape': (2, 3)",
        "'descr': '<i2', 'fortran_order': False, 'shape': (-2, 3)",
        "'descr': '<i2', 'fortran_order': False, 'shape': (2 3)",
        "'descr': '<x9', 'fortran_order': False, 'shape': (2, 3)",
        "'descr': '<i2', 'fortran_order': False, 'shape': (2, 3), 'shape': (3, 2)",
    ],
)
def test_malformed_header_is_refused(fields):
    with pytest.raises(ValueError, match="header"):
        read_npy_header(encode_header(f"{{{fields}}}\n"))


def test_structured_member_does_not_block_its_archive(tmp_path):
    np.savez(tmp_path / "a.npz", values=VALUES, notes=np.zeros(3, [("shape", "i2", (2,)), ("descr", "U3")]))
    assert read_matrix(tmp_path / "a.npz")[0] == VALUES.tolist()


_PAUSED_IMPORT_CODE = """
import sys, threading
import numpy as np
from privmm.client.formats import open_source

library, has_started, may_continue = sys.argv[1], threading.Event(), threading.Event()

def pause_import(event, arguments):
    if event == "import" and arguments[0].startswith(library + "."):
        has_started.set()
        may_continue.wait()

sys.addaudithook(pause_import)
thread = threading.Thread(target=__import__, args=[library])
thread.start()
has_started.wait()
try:
    for source in (np.array([[1, 2]]), [[1, 2]], np.ma.array([[1, 2]])):
        with open_source(source) as matrix:
            print(next(matrix.iterate_blocks(1)).tolist())
finally:
    may_continue.set()
"""


@pytest.mark.parametrize("library", ["pandas", "scipy.sparse"])
def test_array_is_read_while_another_thread_imports_a_library(library):
    """Arrow imports pandas on the thread that writes the first table."""
    command = [sys.executable, "-c", _PAUSED_IMPORT_CODE, library]
    result = subprocess.run(command, capture_output=True, text=True, check=False, timeout=60)
    assert result.stdout.split("\n") == ["[[1, 2]]"] * 3 + [""], result.stderr


def test_subclass_of_a_frame_or_a_sparse_matrix():
    frame_type, sparse_type = type("Frame", (pd.DataFrame,), {}), type("Rows", (scipy.sparse.csr_array,), {})
    assert read_matrix(frame_type({"age": [54]}))[1].column_names == ["age"]
    assert read_matrix(sparse_type(VALUES))[0] == VALUES.tolist()
