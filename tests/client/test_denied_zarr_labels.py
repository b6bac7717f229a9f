"""An open Zarr array keeps its labels, or is refused, if its server denies listings or members."""

import asyncio
import contextlib
import gc

import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr
from zarr.core.sync import sync

from privmm import InvalidInputError
from tests.client.test_coordinate_matching import NAMES, ORDER, VALUES, WEIGHTS
from tests.client.test_matching import client  # noqa: F401
from tests.formats.http_server import serve_directory
from tests.formats.reading import read_matrix

# ruff: noqa: F811
pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")
NAMED_WEIGHTS = pd.DataFrame(WEIGHTS, NAMES, ["risk"]).iloc[ORDER]
EXPECTED_SCORES = (VALUES @ WEIGHTS).tolist()


@pytest.fixture(params=[2, 3])
def group(request, tmp_path):
    return zarr.open_group(tmp_path / "a.zarr", mode="w", zarr_format=request.param)


@pytest.fixture
def open_served_array(tmp_path, group, resources):
    def open_array(path="x", listing_status=None, denied_name=None, denies_absent_keys=False):
        def get_error_status(request):
            is_absent = not (tmp_path / request.path.lstrip("/")).exists()
            if f"/{denied_name}/" in request.path or (denies_absent_keys and is_absent):
                return 403
            return request.path.endswith("/") and listing_status

        url = resources.enter_context(serve_directory(tmp_path, get_error_status))
        return zarr.open_array(f"{url}/a.zarr", path=path, mode="r", zarr_format=group.metadata.zarr_format)

    return open_array


@pytest.fixture
def resources():
    with contextlib.ExitStack() as exit_stack:
        yield exit_stack
        sync(wait_for_pending_tasks())
    # A failed task logs its traceback when it is collected. In Python 3.11, that breaks pytest's ast.parse.
    gc.collect()


async def wait_for_pending_tasks():
    """Zarr leaves the other requests of a listing running when one fails."""
    if tasks := asyncio.all_tasks() - {asyncio.current_task()}:
        await asyncio.wait(tasks, timeout=10)


def save_dataset(group, coordinates, consolidated=False):
    array = xr.DataArray(VALUES, coordinates, ("patient", "feature"), "x")
    array.to_zarr(group.store, mode="w", zarr_format=group.metadata.zarr_format, consolidated=consolidated)


@pytest.mark.parametrize("listing_status", [403, 404])
@pytest.mark.parametrize("path", ["x", "site/x"])
def test_attribute_of_an_unlisted_group_labels_the_features(
    client, group, open_served_array, listing_status, path
):
    group[path] = VALUES
    (group if path == "x" else group["site"]).attrs["feature_names"] = list(NAMES)
    assert client.multiply(open_served_array(path, listing_status), NAMED_WEIGHTS).tolist() == EXPECTED_SCORES


@pytest.mark.parametrize("listing_status", [403, 404])
def test_unlisted_features_are_refused_beside_named_weights(
    client, group, open_served_array, tmp_path, listing_status
):
    group["x"], group["feature_names"] = VALUES, NAMES.astype(str)
    features = open_served_array(listing_status=listing_status)
    for weights in (NAMED_WEIGHTS, client.upload(NAMED_WEIGHTS)):
        with pytest.raises(InvalidInputError, match=r"cannot be listed.*column_names"):
            client.multiply(features, weights)
    with pytest.raises(InvalidInputError, match=r"cannot be listed.*column_names"):
        client.upload(features)
    failures = client.run_batch({"a": features}, {"b": NAMED_WEIGHTS}, tmp_path / "scores").failures
    assert "cannot be listed" in failures["a__b.npy"]
    scores = client.multiply(features, NAMED_WEIGHTS, features_options={"column_names": NAMES})
    assert scores.tolist() == EXPECTED_SCORES
    zarr.consolidate_metadata(group.store)
    assert client.multiply(features, NAMED_WEIGHTS).tolist() == EXPECTED_SCORES


def test_unlisted_weights_are_refused_beside_named_or_unlisted_features(client, group, open_served_array):
    group["x"], group["model/w"], group["model/names"] = VALUES, WEIGHTS[ORDER], NAMES[ORDER].astype(str)
    for features in (pd.DataFrame(VALUES, columns=NAMES), open_served_array("x", 403)):
        with pytest.raises(InvalidInputError, match="cannot be listed"):
            client.multiply(features, open_served_array("model/w", 403))


@pytest.mark.parametrize("denies_absent_keys", [False, True])
@pytest.mark.parametrize("consolidated", [False, True])
def test_unlisted_array_without_labels_is_matched_by_position(
    client, group, open_served_array, tmp_path, consolidated, denies_absent_keys
):
    save_dataset(group, {}, consolidated)
    features = open_served_array(listing_status=403, denies_absent_keys=denies_absent_keys)
    for weights in (WEIGHTS, pd.DataFrame(WEIGHTS), client.upload(WEIGHTS)):
        assert client.multiply(features, weights).tolist() == EXPECTED_SCORES
    assert not client.run_batch({"a": features}, {"b": WEIGHTS}, tmp_path / "scores").failures
    weights = pd.DataFrame(WEIGHTS, NAMES)
    assert client.multiply(features, weights, match_by_position=not consolidated).tolist() == EXPECTED_SCORES
    matrix = client.upload(features, column_names=None if consolidated else False)
    assert client.multiply(matrix, weights).tolist() == EXPECTED_SCORES


@pytest.mark.parametrize(
    ("consolidated", "listing_status", "denies_absent_keys"),
    [(False, None, False), (False, 403, False), (True, None, False), (True, 403, True)],
)
@pytest.mark.parametrize(("name", "option_name"), [("patient", "row_ids"), ("feature", "column_names")])
def test_denied_coordinate_is_refused(
    group, open_served_array, name, option_name, consolidated, listing_status, denies_absent_keys
):
    save_dataset(group, {"patient": [9, 7, 8], "feature": NAMES}, consolidated)
    array = open_served_array("x", listing_status, name, denies_absent_keys)
    with pytest.raises(InvalidInputError, match=f"'{name}'.*denies access.*{option_name}"):
        read_matrix(array)
    source = read_matrix(array, **{option_name: False})[1]
    expected = {"row_ids": ["9", "7", "8"], "column_names": list(NAMES), option_name: None}
    assert {"row_ids": source.row_ids, "column_names": source.column_names} == expected


def test_array_opened_by_its_url_has_its_coordinate_if_absent_keys_are_denied(group, open_served_array):
    save_dataset(group, {"feature": NAMES})
    url = open_served_array(listing_status=403, denies_absent_keys=True).store.path
    array = zarr.open_array(f"{url}/x", mode="r", zarr_format=group.metadata.zarr_format)
    assert read_matrix(array)[1].column_names == list(NAMES)


def test_denied_member_matters_only_if_it_names_the_features(client, group, open_served_array):
    group["x"], group["labels"] = VALUES, np.array([0, 1, 1])
    features = open_served_array(denied_name="labels")
    assert client.multiply(features, pd.DataFrame(WEIGHTS, NAMES)).tolist() == EXPECTED_SCORES
    group["feature_names"] = NAMES.astype(str)
    assert client.multiply(features, NAMED_WEIGHTS).tolist() == EXPECTED_SCORES
    with pytest.raises(InvalidInputError, match="denies a member"):
        client.multiply(open_served_array(denied_name="feature_names"), NAMED_WEIGHTS)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="An unrelated member gets the same responses.")
def test_denied_vector_of_an_arbitrary_name_gives_no_wrong_scores(client, group, open_served_array):
    group["x"], group["analytes"] = VALUES, NAMES.astype(str)
    with contextlib.suppress(InvalidInputError):
        assert (
            client.multiply(open_served_array(denied_name="analytes"), NAMED_WEIGHTS).tolist()
            == EXPECTED_SCORES
        )


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Features without row IDs have the same labels."
)
def test_uploaded_unlisted_weights_with_model_names_give_no_wrong_scores(client, group, open_served_array):
    group["x"], group["feature_names"] = WEIGHTS[ORDER], NAMES[ORDER].astype(str)
    group.attrs["model_names"] = ["risk"]
    with contextlib.suppress(InvalidInputError):
        weights = client.upload(open_served_array(listing_status=403))
        assert client.multiply(pd.DataFrame(VALUES, columns=NAMES), weights).tolist() == EXPECTED_SCORES


@pytest.mark.parametrize("path", ["x", "site/x"])
def test_group_below_a_plain_directory_labels_the_features(client, group, tmp_path, path):
    group[path], group[path.replace("x", "feature_names")] = VALUES, NAMES.astype(str)
    features = zarr.open_group(tmp_path.parent, path=f"{tmp_path.name}/a.zarr", mode="r")[path]
    assert client.multiply(features, NAMED_WEIGHTS).tolist() == EXPECTED_SCORES


@pytest.mark.parametrize("column_names", [list(NAMES), None])
def test_unlisted_group_below_a_plain_directory_uses_its_consolidated_metadata(
    group, tmp_path, resources, column_names
):
    group["x"] = VALUES
    if column_names:
        group["feature_names"] = np.array(column_names)
    zarr.consolidate_metadata(group.store)
    url = resources.enter_context(
        serve_directory(tmp_path, lambda request: request.path.endswith("/") and 403)
    )
    assert read_matrix(zarr.open_array(url, path="a.zarr/x", mode="r"))[1].column_names == column_names


def test_vector_in_a_plain_directory_is_no_label(tmp_path):
    zarr.save_array(tmp_path / "x", VALUES)
    zarr.save_array(tmp_path / "feature_names", NAMES.astype(str))
    assert read_matrix(zarr.open_array(tmp_path, path="x", mode="r"))[1].column_names is None


@pytest.fixture
def open_by_own_url(tmp_path, group, resources):
    def open_array(path, error_status=403):
        """Each request outside the array at `path` fails with `error_status`."""

        def get_error_status(request):
            return not request.path.startswith(f"/{path}/") and error_status

        url = resources.enter_context(serve_directory(tmp_path, get_error_status))
        return zarr.open_array(f"{url}/{path}", mode="r", zarr_format=group.metadata.zarr_format)

    return open_array


@pytest.mark.parametrize("path", ["x", "site/x"])
def test_array_opened_by_its_url_is_refused_if_its_group_is_denied(client, group, open_by_own_url, path):
    group[path] = VALUES
    features = open_by_own_url(f"a.zarr/{path}")
    with pytest.raises(InvalidInputError, match="cannot be listed"):
        client.multiply(features, NAMED_WEIGHTS)
    assert client.multiply(features, WEIGHTS).tolist() == EXPECTED_SCORES
    scores = client.multiply(features, NAMED_WEIGHTS, features_options={"column_names": NAMES})
    assert scores.tolist() == EXPECTED_SCORES
    group[path].attrs["feature_names"] = list(NAMES)
    assert client.multiply(open_by_own_url(f"a.zarr/{path}"), NAMED_WEIGHTS).tolist() == EXPECTED_SCORES


@pytest.mark.parametrize(
    ("path", "error_status"),
    [("data/x", 403), ("data/x.zarr", 403), ("b.zarr/x.zarr", 403), ("b.zarr/x", 404)],
)
def test_standalone_array_needs_no_access_to_its_parent(group, open_by_own_url, tmp_path, path, error_status):
    zarr.save_array(tmp_path / path, VALUES, zarr_format=group.metadata.zarr_format)
    assert read_matrix(open_by_own_url(path, error_status))[0] == VALUES.tolist()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A standalone array gets the same responses.")
def test_denied_group_without_a_suffix_gives_no_wrong_scores(client, group, open_by_own_url, tmp_path):
    save_dataset(group, {"feature": NAMES})
    (tmp_path / "a.zarr").rename(tmp_path / "data")
    with contextlib.suppress(InvalidInputError):
        assert client.multiply(open_by_own_url("data/x"), NAMED_WEIGHTS).tolist() == EXPECTED_SCORES


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="An outer group without labels gets the same responses."
)
def test_denied_outer_group_gives_no_wrong_scores(client, group, resources, tmp_path):
    group["site/x"] = VALUES
    group.attrs["feature_names"] = list(NAMES)
    url = resources.enter_context(
        serve_directory(tmp_path, lambda request: not request.path.startswith("/a.zarr/site") and 403)
    )
    features = zarr.open_array(f"{url}/a.zarr/site/x", mode="r", zarr_format=group.metadata.zarr_format)
    with contextlib.suppress(InvalidInputError):
        assert client.multiply(features, NAMED_WEIGHTS).tolist() == EXPECTED_SCORES
