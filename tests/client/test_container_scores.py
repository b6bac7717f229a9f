"""Wherever a container holds its labels, the scores are right, or refused until an option selects them."""

import itertools
from contextlib import ExitStack

import h5netcdf
import h5py
import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

from privmm import InvalidInputError
from tests.api.harness import Harness
from tests.formats.http_server import serve_directory

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")
NAMES = ["age", "bmi", "sbp"]
VALUES = np.array([[54, 27, 120], [61, 31, 135], [47, 22, 110], [70, 29, 150]])
WEIGHTS = pd.DataFrame({"risk": [10000, 1, 100]}, ["sbp", "age", "bmi"])
EXPECTED_SCORES = (VALUES @ WEIGHTS.loc[NAMES].to_numpy()).tolist()
PLACEMENTS = ["dimension", "auxiliary", "attribute", "variable", "group_attribute"]
PLACEMENTS_BY_FORMAT = {
    "npz": ["variable"],
    "data_array": PLACEMENTS[:3],
    **dict.fromkeys(["netcdf_path", "h5py", "h5netcdf", "netcdf4", "zarr_path", "zarr_array"], PLACEMENTS),
}


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with Harness(tmp_path_factory.mktemp("cluster"), 1) as harness:
        harness.finishes_jobs = True
        yield harness.connect()


@pytest.fixture
def resources():
    with ExitStack() as exit_stack:
        yield exit_stack


def create_dataset(frame, placements, rng):
    """Return a Dataset with `frame` as its matrix `x`, and the options that select the labels."""
    dataset, options = xr.Dataset({"x": (("row", "column"), frame.to_numpy())}), {}
    axes = zip(("row_ids", "column_names"), dataset.x.dims, frame.axes, placements, strict=True)
    for option_name, dimension, index, placement in axes:
        name = options[option_name] = dimension if placement == "dimension" else f"{dimension}_key"
        if placement.endswith("attribute"):
            (dataset.x if placement == "attribute" else dataset).attrs[name] = index.tolist()
        else:
            (dataset if placement == "variable" else dataset.coords)[name] = dimension, index.tolist()
        if placement != "dimension" and rng.random() < 0.5:
            dataset.coords[dimension] = np.arange(len(index))
        if rng.random() < 0.3:
            dataset.x.attrs[f"{dimension}_ranking"] = rng.permutation(index).tolist()
    return dataset, options


def create_source(dataset, format_name, path, resources, rng):
    if format_name == "data_array":
        return dataset.x
    if format_name == "npz":
        np.savez(path := path.with_suffix(".npz"), **dataset.variables)
        return path
    if format_name.startswith("zarr"):
        dataset.to_zarr(path := path.with_suffix(".zarr"), zarr_format=int(rng.integers(2, 4)))
        return path if format_name == "zarr_path" else zarr.open_array(path / "x")
    dataset.to_netcdf(path := path.with_suffix(".nc"), engine="h5netcdf")
    open_file = {"h5py": h5py.File, "h5netcdf": h5netcdf.File, "netcdf4": netCDF4.Dataset}.get(format_name)
    return resources.enter_context(open_file(path, "r"))["x"] if open_file else path


@pytest.mark.parametrize(("format_name", "seed"), list(itertools.product(PLACEMENTS_BY_FORMAT, range(6))))
def test_permuted_labels_give_right_scores_or_a_refusal(client, tmp_path, resources, format_name, seed):
    def compute_scores(features_options, weights_options):
        job = client.submit(
            client.upload(sources["features"], **features_options),
            client.upload(sources["weights"], **weights_options),
        )
        job.save(tmp_path / "scores.csv")
        return pd.read_csv(tmp_path / "scores.csv", index_col=0).to_dict()

    rng = np.random.default_rng([seed, *format_name.encode()])
    names = [NAMES, [50912, 50971, 51221], [0, 1, 2]][seed % 3]
    row_ids = [["p7", "p3", "p9", "p5"], [907, 311, 655], [0, 1, 2, 3]][rng.integers(3)]
    features = pd.DataFrame(VALUES[: len(row_ids)], row_ids, names)
    weights = pd.DataFrame({"heart": [1, 100, 10000], "kidney": [7, -5, 3]}, names)
    sources, options = {}, {}
    for side, frame in {"features": features, "weights": weights}.items():
        permuted = frame.iloc[rng.permutation(frame.shape[0]), rng.permutation(frame.shape[1])]
        placements = rng.choice(PLACEMENTS_BY_FORMAT[format_name], 2)
        dataset, options[side] = create_dataset(permuted, placements, rng)
        sources[side] = create_source(dataset, format_name, tmp_path / side, resources, rng)
    expected_scores = (features @ weights).to_dict()
    try:
        assert compute_scores({}, {}) == expected_scores
    except InvalidInputError as error:
        assert "Set column_names" in str(error) or "Set row_ids" in str(error)
    assert compute_scores(options["features"], options["weights"]) == expected_scores


def assert_column_names_resolve(client, features, **options):
    with pytest.raises(InvalidInputError, match="Set column_names"):
        client.multiply(features, WEIGHTS, features_options=options, match_by_position=True)
    scores = client.multiply(features, WEIGHTS, features_options=options | {"column_names": NAMES})
    assert scores.tolist() == EXPECTED_SCORES


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize(
    ("root_name", "is_denied"),
    [
        ("a.zarr", lambda path: "/analytes/" in path),
        ("a.zarr", lambda path: path.endswith("/")),
        ("a.zarr", lambda path: not path.startswith("/a.zarr/site")),
        ("data", lambda path: not path.startswith("/data/site/x/")),
    ],
    ids=["vector", "listing", "outer_group", "group_without_suffix"],
)
def test_denied_zarr_labels_need_column_names(client, tmp_path, zarr_format, root_name, is_denied):
    group = zarr.open_group(tmp_path / root_name, zarr_format=zarr_format)
    group["site/x"], group["site/analytes"] = VALUES, np.array(NAMES)
    with serve_directory(tmp_path, lambda request: is_denied(request.path) and 403) as url:
        array = zarr.open_array(f"{url}/{root_name}/site/x", mode="r", zarr_format=zarr_format)
        assert_column_names_resolve(client, array)


def test_ranking_in_an_attribute_is_no_label(client, tmp_path):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.create_dataset("x", data=VALUES).attrs["by_importance"] = NAMES[::-1]
    assert_column_names_resolve(client, tmp_path / "a.h5")


def test_resized_zarr_array_needs_column_names(client, tmp_path):
    group = zarr.create_group(tmp_path / "a.zarr")
    writer = group.create_array("x", data=VALUES)
    array = zarr.open_group(tmp_path / "a.zarr", mode="r")["x"]
    writer.resize((4, 8))
    group.attrs["feature_names"] = [*NAMES, "hdl"]
    assert_column_names_resolve(client, array)


def test_coordinate_of_another_matrix_is_no_label(client, tmp_path):
    variables = {"x": (("patient", "column"), VALUES), "w": (("feature", "model"), WEIGHTS.to_numpy())}
    xr.Dataset(variables, {"feature": list(WEIGHTS.index)}).to_zarr(tmp_path / "a.zarr")
    assert_column_names_resolve(client, tmp_path / "a.zarr", dataset="x")


def test_argsort_as_a_dimension_coordinate_is_discarded_by_the_option(client):
    features = xr.DataArray(VALUES, {"feature": [2, 0, 1]}, ("patient", "feature"))
    weights = xr.DataArray(WEIGHTS.loc[NAMES].to_numpy(), {"feature": [0, 1, 2]}, ("feature", "model"))
    assert client.multiply(features, weights).tolist() == (VALUES @ weights.values[[2, 0, 1]]).tolist()
    scores = client.multiply(features, weights, features_options={"column_names": False})
    assert scores.tolist() == EXPECTED_SCORES
