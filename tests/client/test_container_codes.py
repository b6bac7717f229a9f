"""Integer codes anywhere in a container prevent a match by position that contradicts them."""

import contextlib

import h5py
import netCDF4
import numpy as np
import pandas as pd
import pytest
import scipy.sparse
import xarray as xr
import zarr

from privmm import InvalidInputError
from tests.client.test_coordinate_matching import CODES, IDENTITY, NAMES, ORDER, VALUES, select_vector
from tests.client.test_matching import client  # noqa: F401
from tests.formats.http_server import serve_directory

# ruff: noqa: F811
pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
SQUARE_WEIGHTS = np.arange(16).reshape(4, 4) ** 2
WEIGHTS = SQUARE_WEIGHTS[:, :2]
LAYOUTS = [("vector", ".npz")] + [
    (kind, suffix) for kind in ("vector", "attribute", "group_attribute") for suffix in (".h5", ".zarr")
]


def save_container(path, matrix, kind, vectors):
    if path.suffix == ".npz":
        np.savez(path, x=matrix, **vectors)
        return path
    is_hdf5 = path.suffix == ".h5"
    with (
        h5py.File(path, "w") if is_hdf5 else contextlib.nullcontext(zarr.open_group(path, mode="w")) as group
    ):
        group["x"] = matrix
        for name, values in vectors.items():
            if kind == "vector":
                group[name] = np.array(values)
            else:
                (group["x"] if kind == "attribute" else group).attrs[name] = np.array(values).tolist()
    return path


def save_reordered_pair(directory, kind, suffix, name, weights=WEIGHTS, codes=CODES):
    return (
        save_container(directory / f"a{suffix}", VALUES, kind, {name: codes}),
        save_container(directory / f"b{suffix}", weights[ORDER], kind, {name: np.take(codes, ORDER)}),
    )


@pytest.mark.parametrize(("kind", "suffix"), LAYOUTS)
@pytest.mark.parametrize(
    ("name", "weights", "codes"),
    [
        ("itemid", WEIGHTS, CODES),
        ("entrez", WEIGHTS, np.array(CODES, float)),
        ("concept_ids", SQUARE_WEIGHTS, CODES),
        ("input_features", SQUARE_WEIGHTS, CODES),
    ],
)
def test_codes_in_two_orders_are_refused_until_named(client, tmp_path, kind, suffix, name, weights, codes):
    pair = save_reordered_pair(tmp_path, kind, suffix, name, weights, codes)
    with pytest.raises(InvalidInputError, match=f"{name}' in two orders"):
        client.multiply(*pair)
    assert client.multiply(*pair, **select_vector(name)).tolist() == (VALUES @ weights).tolist()
    assert client.multiply(*pair, match_by_position=True).tolist() == (VALUES @ weights[ORDER]).tolist()


@pytest.mark.parametrize("codes", [CODES, IDENTITY])
def test_batch_refuses_an_attribute_of_feature_ids_in_two_orders(client, tmp_path, codes):
    features, weights = save_reordered_pair(tmp_path, "attribute", ".h5", "feature_ids", codes=codes)
    with h5py.File(features) as file:
        failures = client.run_batch({"a": file["x"]}, {"b": weights}, tmp_path / "scores").failures
    assert "'feature_ids' in two orders" in failures["a__b.npy"]


@pytest.mark.parametrize("kind", ["variable", "attribute"])
def test_codes_of_open_netcdf4_variables_in_two_orders_are_refused(client, tmp_path, kind):
    sides = {"a.nc": (("row", "f"), VALUES, CODES), "b.nc": (("f", "model"), WEIGHTS, np.take(CODES, ORDER))}
    for name, (dimensions, matrix, codes) in sides.items():
        dataset = xr.Dataset({"x": (dimensions, matrix, {"itemid": codes} if kind == "attribute" else {})})
        dataset.assign({"itemid": ("f", codes)} if kind == "variable" else {}).to_netcdf(tmp_path / name)
    with (
        netCDF4.Dataset(tmp_path / "a.nc") as features,
        netCDF4.Dataset(tmp_path / "b.nc") as weights,
        pytest.raises(InvalidInputError, match="'itemid' in two orders"),
    ):
        client.multiply(features["x"], weights["x"])


@pytest.mark.parametrize(("kind", "suffix"), LAYOUTS)
@pytest.mark.parametrize("weights", [WEIGHTS, SQUARE_WEIGHTS], ids=["narrow", "square"])
def test_unrelated_vectors_are_accepted(client, tmp_path, kind, suffix, weights):
    vectors = {"mean": [5.5, 6.5, 7.5, 8], "order": IDENTITY, "count": [9, 9, 30, 40], "rank": CODES}
    reordered = {name: np.take(values, ORDER) for name, values in vectors.items()}
    features = save_container(tmp_path / f"a{suffix}", VALUES, kind, vectors | {"itemid": CODES})
    model = save_container(tmp_path / f"b{suffix}", weights, kind, reordered | {"itemid": CODES})
    for source in (model, weights, pd.DataFrame(weights, NAMES)):
        assert client.multiply(features, source).tolist() == (VALUES @ weights).tolist()


def test_components_of_sparse_matrices_are_not_codes(client, tmp_path):
    matrices = {"a.npz": np.diag(CODES), "b.npz": np.diag(CODES[::-1])}
    for name, matrix in matrices.items():
        scipy.sparse.save_npz(tmp_path / name, scipy.sparse.csr_array(matrix))
    scores = client.multiply(tmp_path / "a.npz", tmp_path / "b.npz")
    assert scores.tolist() == np.matmul(*matrices.values()).tolist()


@pytest.mark.parametrize("suffix", [".npz", ".h5", ".zarr"])
def test_corrupt_unrelated_vector_is_ignored(client, tmp_path, suffix):
    matrix, counts, path = np.ones((2, 2000), int), np.arange(5000, 7000), tmp_path / f"a{suffix}"
    save_container(path, matrix, "vector", {} if suffix == ".h5" else {"counts": counts})
    if suffix == ".h5":
        with h5py.File(path, "a") as file:
            file.create_dataset("counts", data=counts, fletcher32=True)
    if suffix == ".zarr":
        (path / "counts/c/0").write_bytes(b"corrupt")
    else:
        path.write_bytes(path.read_bytes().replace(counts[-2:].tobytes(), bytes(16)))
    assert client.multiply(path, matrix.T).tolist() == (matrix @ matrix.T).tolist()


@pytest.mark.parametrize("status", [403, 429, 503])
def test_only_a_transient_failure_of_a_vector_is_an_error(client, tmp_path, status):
    save_container(tmp_path / "a.zarr", VALUES, "vector", {"counts": CODES})
    with serve_directory(tmp_path, lambda request: "/counts/c/0" in request.path and status) as url:
        features = zarr.open_group(f"{url}/a.zarr", mode="r")["x"]
        if status == 403:
            assert client.multiply(features, WEIGHTS).tolist() == (VALUES @ WEIGHTS).tolist()
        else:
            with pytest.raises(InvalidInputError, match=str(status)):
                client.multiply(features, WEIGHTS)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="An uploaded matrix stores no selections.")
def test_uploaded_attribute_of_codes_gives_no_wrong_scores(client, tmp_path):
    pair = save_reordered_pair(tmp_path, "attribute", ".h5", "feature_ids")
    with contextlib.suppress(InvalidInputError):
        assert client.submit(*map(client.upload, pair)).result().tolist() == (VALUES @ WEIGHTS).tolist()
