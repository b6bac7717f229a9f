"""row_count and sha256 detect the losses that leave a valid input."""

import hashlib

import numpy as np
import pandas as pd
import pytest

from privmm.errors import InvalidInputError
from tests.formats.http_server import serve_directory
from tests.formats.reading import read_matrix

FRAME = pd.DataFrame({"age": [54, 61, 47], "sbp": [120, 135, 110]}, pd.Index(["p1", "p2", "p3"], name="id"))


def save_parts(frame, path):
    path.mkdir()
    for index in range(len(frame)):
        frame[index : index + 1].to_parquet(path / f"part-{index}.parquet")


WRITERS = {
    "a.csv": pd.DataFrame.to_csv,
    "a.csv.gz": pd.DataFrame.to_csv,
    "a.parquet": pd.DataFrame.to_parquet,
    "a.npy": lambda frame, path: np.save(path, frame),
    "a.npz": lambda frame, path: np.savez(path, frame),
}


@pytest.mark.parametrize("name", [*WRITERS, "directory"])
def test_row_count_detects_a_lost_row(tmp_path, name):
    WRITERS.get(name, save_parts)(FRAME[:2], tmp_path / name)
    with pytest.raises(InvalidInputError, match="has 2 rows, but row_count is 3"):
        read_matrix(tmp_path / name, row_count=3)
    assert read_matrix(tmp_path / name, row_count=np.int64(2))[0] == FRAME[:2].values.tolist()


@pytest.mark.parametrize("name", WRITERS)
@pytest.mark.parametrize("is_remote", [False, True])
def test_sha256_detects_another_version(tmp_path, name, is_remote):
    WRITERS[name](FRAME, path := tmp_path / name)
    digest = hashlib.sha256(path.read_bytes()).hexdigest()
    with serve_directory(tmp_path, lambda request: None) as url:
        source = f"{url}/{name}" if is_remote else path
        assert read_matrix(source, sha256=digest.upper())[0] == FRAME.values.tolist()
        WRITERS[name](FRAME.replace(110, 11), path)
        with pytest.raises(InvalidInputError, match=f"but sha256 is {digest}"):
            read_matrix(source, sha256=digest)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"row_count": "3"}, "must be an integer"),
        ({"row_count": True}, "must be an integer"),
        ({"sha256": "abc"}, "64 hexadecimal"),
        ({"sha256": "0" * 64}, "is for one file"),
    ],
)
def test_check_that_cannot_run_is_refused(tmp_path, options, message):
    save_parts(FRAME, tmp_path / "parts")
    for source in (FRAME, tmp_path / "parts"):
        with pytest.raises(InvalidInputError, match=message):
            read_matrix(source, **options)
