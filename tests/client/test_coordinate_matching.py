"""Arrays with several coordinates of features get the right scores, or a refusal."""

import contextlib
import itertools

import h5py
import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr

from privmm import InvalidInputError
from tests.client.test_matching import client  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
VALUES = np.array([[1, 2, 3, 4], [8, 7, 6, 5], [2, 9, 4, 7]])
WEIGHTS = np.array([[1], [10], [100], [1000]])
IDENTITY, ORDER = [0, 1, 2, 3], [2, 0, 3, 1]
NAMES = np.array(["sbp", "age", "bmi", "ldl"], object)
CODES = [31, 12, 25, 77]
LABELS = [
    {"feature": NAMES},
    {"feature": CODES},
    {"feature": IDENTITY},
    {"feature": IDENTITY, "analyte": NAMES},
    {"feature": [1, 2, 3, 4], "feature_name": NAMES},
    {"feature_name": NAMES, "concept": CODES},
    {"analyte": NAMES},
    {"concept": CODES},
    {"concept": IDENTITY},
    {"dx": CODES},
    {"dx": [3, 1, 4, 2]},
    {"item": [3, 1, 4, 2]},
]
"""Each follows its features when an array is reordered."""
KINDS = ["memory", "zarr", "h5", "netcdf4"]


@pytest.fixture
def multiply(client):  # noqa: F811
    def compute_scores(features, weights, call="multiply", **options):
        if call == "submit":
            return client.submit(client.upload(features), client.upload(weights)).result().tolist()
        return client.multiply(features, weights, **options).tolist()

    return compute_scores


@pytest.fixture
def convert_array(tmp_path):
    numbers, files = itertools.count(), []

    def convert(array, kind):
        path = tmp_path / f"{next(numbers)}.{kind}"
        if kind == "zarr":
            array.to_zarr(path, zarr_format=2)
        elif kind != "memory":
            array.to_netcdf(path, engine="h5netcdf")
        if kind == "netcdf4":
            files.append(netCDF4.Dataset(path))
            return files[-1]["x"]
        return array if kind == "memory" else path

    yield convert
    for file in files:
        file.close()


def add_coordinates(array, coordinates):
    return array.assign_coords({name: ("feature", labels) for name, labels in coordinates.items()})


def create_features(**coordinates):
    return add_coordinates(xr.DataArray(VALUES, dims=("patient", "feature"), name="x"), coordinates)


def create_weights(**coordinates):
    return add_coordinates(xr.DataArray(WEIGHTS, dims=("feature", "model"), name="x"), coordinates)


@pytest.mark.parametrize("seed", range(len(LABELS)))
def test_scores_are_right_or_refused(multiply, convert_array, seed):
    """Each side may number its own rows or have a statistic. Only small codes may then be ambiguous."""
    generator, labels = np.random.default_rng(seed), LABELS[seed]
    has_ids = any(vector is NAMES or vector is CODES for vector in labels.values())
    for _ in range(15):
        call, sources, has_extras = generator.choice(["multiply", "submit", "partial"]), [], False
        for array in (create_features(**labels), create_weights(**labels)):
            order = generator.permutation(4) if generator.random() < 0.6 else np.arange(4)
            order = order[:3] if sources and call == "partial" else order
            counter = np.arange(len(order)) + generator.integers(2)
            extras = [
                {},
                {"feature": counter},
                {"index": counter},
                {"n_observed": 500 * len(sources) + 100 + order},
            ]
            extra = {name: vector for name, vector in generator.choice(extras).items() if name not in labels}
            has_extras |= bool(extra)
            sources.append(add_coordinates(array.isel(feature=order), extra))
        kinds, options = generator.choice(KINDS, 2), {"missing_weights": "zero"} if call == "partial" else {}
        try:
            scores = multiply(*map(convert_array, sources, kinds), call, **options)
        except InvalidInputError:
            may_be_ambiguous = not has_ids and (has_extras or call == "partial")
            has_two_row_ids = call == "submit" and "index" in sources[1].coords  # `upload` expects patients.
            assert may_be_ambiguous or has_two_row_ids, (call, kinds, sources)
        else:
            assert scores == (VALUES[:, order] @ WEIGHTS[order]).tolist(), (call, kinds, sources)


@pytest.mark.parametrize("call", ["multiply", "submit"])
@pytest.mark.parametrize(
    ("features", "weights"),
    [
        ({}, {"importance_order": ORDER}),
        ({"importance_order": ORDER}, {}),
        ({"long_name": NAMES}, {}),
        ({"feature": IDENTITY, "missing_count": [0, 12, 9, 31]}, {}),
        ({"feature": IDENTITY, "n_observed": [7, 12, 9, 31]}, {"feature": IDENTITY}),
        ({"feature": IDENTITY, "order": ORDER}, {"feature": IDENTITY}),
        ({"start": CODES, "end": [150, 250, 350, 450]}, {}),
    ],
    ids="+".join,
)
def test_coordinate_of_one_side_does_not_change_the_order(multiply, call, features, weights):
    assert (
        multiply(create_features(**features), create_weights(**weights), call) == (VALUES @ WEIGHTS).tolist()
    )


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(
    ("counter", "items", "row_ids"),
    [
        (IDENTITY, [3, 1, 4, 2], [1, 2, 3, 4]),
        (IDENTITY, [1, 2, 3, 4], [1, 3]),
        ([1, 2, 3, 4], [2, 5, 9, 1], [2]),
    ],
)
def test_codes_that_overlap_the_counter_are_refused(multiply, convert_array, kind, counter, items, row_ids):
    features = convert_array(create_features(feature=counter, item=items), kind)
    weights = pd.DataFrame(WEIGHTS[: len(row_ids)], pd.Index(row_ids, name="feature"))
    with pytest.raises(InvalidInputError, match="Set column_names"):
        multiply(features, weights, missing_weights="zero")
    scores = multiply(features, weights, missing_weights="zero", features_options={"column_names": "item"})
    assert scores == (VALUES[:, list(map(items.index, row_ids))] @ weights.values).tolist()
    weights = pd.DataFrame(WEIGHTS, pd.Index(counter, name="feature")).iloc[ORDER]
    assert (
        multiply(features, weights, features_options={"column_names": "feature"})
        == (VALUES @ WEIGHTS).tolist()
    )


@pytest.mark.parametrize("call", ["multiply", "submit"])
@pytest.mark.parametrize(
    ("features", "weights"),
    [
        ({"feature": IDENTITY, "dx": IDENTITY}, {"feature": IDENTITY, "dx": ORDER}),
        ({"feature": IDENTITY, "analyte": NAMES}, {"feature": IDENTITY, "analyte": list("abcd")}),
        (
            {"feature_name": NAMES, "panel": list("abcd")},
            {"feature_name": [*NAMES[:3], "hdl"], "panel": list("abcd")},
        ),
        ({"concept": CODES}, {"concept": [5, 6, 7, 8]}),
        ({"feature": IDENTITY}, {"importance_order": ORDER}),
        ({}, {"feature": ORDER}),
        ({"feature": ORDER}, {}),
    ],
    ids="+".join,
)
def test_contradictory_coordinates_are_refused(multiply, call, features, weights):
    with pytest.raises(InvalidInputError):
        multiply(create_features(**features), create_weights(**weights), call)


def test_column_that_no_model_names_may_be_missing_although_the_counters_overlap(multiply):
    features = create_features(feature=IDENTITY, concept=CODES).where(lambda array: array.feature > 0)
    weights = create_weights(concept=CODES)[2:].assign_coords(feature=[0, 1])
    assert multiply(features, weights, missing_weights="zero") == (VALUES[:, 2:] @ WEIGHTS[2:]).tolist()


def test_cohorts_with_the_same_names_are_aligned_by_their_own_codes(client):  # noqa: F811
    orders = IDENTITY, ORDER
    cohorts = [
        client.upload(create_features(feature=ORDER, concept=np.take(CODES, order))) for order in orders
    ]
    jobs = client.submit_grid(cohorts, [client.upload(create_weights(concept=CODES))])
    assert [job.result().tolist() for job in jobs] == [(VALUES @ WEIGHTS[order]).tolist() for order in orders]


@pytest.mark.parametrize("options", [{}, {"as_float": True, "precision_bits": 24}], ids=["exact", "scaled"])
def test_reordered_features_meet_a_model_with_an_intercept(multiply, options):
    features = create_features(feature=IDENTITY, feature_name=NAMES)[:, [2, 3, 1]]
    weights = create_weights(feature=IDENTITY, feature_name=["const", *NAMES[1:]])
    scores = multiply(features, weights, intercept="const", **options)
    assert np.allclose(scores, 1 + VALUES[:, 1:] @ WEIGHTS[1:], rtol=1e-4)


def test_statistics_hide_no_small_codes(multiply, convert_array):
    features = create_features(concept=IDENTITY, n_observed=CODES)
    weights = create_weights(concept=IDENTITY, n_observed=[600, 601, 602, 603])[ORDER]
    assert multiply(features, convert_array(weights, "zarr"), "submit") == (VALUES @ WEIGHTS).tolist()
    expected = VALUES[:, ORDER[:3]] @ WEIGHTS[ORDER[:3]]
    assert multiply(features, weights[:3], missing_weights="zero") == expected.tolist()


def test_uploaded_weights_with_only_a_coordinate_are_no_bare_array(multiply, convert_array):
    weights = convert_array(create_weights(concept=IDENTITY)[ORDER], "zarr")
    assert multiply(create_features(concept=IDENTITY), weights, "submit") == (VALUES @ WEIGHTS).tolist()


@pytest.mark.parametrize("call", ["multiply", "submit"])
@pytest.mark.parametrize("labels", [{"feature_name": NAMES}, {"feature_id": CODES}], ids="".join)
@pytest.mark.parametrize("kind", ["zarr", "h5", "netcdf4", "scales", "npz"])
def test_vector_that_is_no_coordinate_identifies_the_features(
    multiply, convert_array, tmp_path, kind, labels, call
):
    sources, (name,) = [], labels
    for axis, array in ((1, create_features(**labels)), (0, create_weights(**labels)[ORDER])):
        path, vector = (
            tmp_path / f"side{axis}.{'npz' if kind == 'npz' else 'h5'}",
            array[name].values.tolist(),
        )
        if kind == "npz":
            np.savez(path, x=array.values, **{name: vector})
        elif kind == "scales":
            with h5py.File(path, "w") as file:
                file.update({"x": array.values, "feature_number": [1, 2, 3, 4], name: vector})
                for scale_name in ("feature_number", name):
                    file[scale_name].make_scale(scale_name)
                    file["x"].dims[axis].attach_scale(file[scale_name])
        else:
            path = convert_array(array.reset_coords().assign_coords(feature=IDENTITY), kind)
        sources.append(path)
    assert multiply(*sources, call) == (VALUES @ WEIGHTS).tolist()


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("codes", [CODES, [3, 1, 4, 2]], ids=["large", "small"])
def test_rank_does_not_compete_with_concept(multiply, convert_array, kind, codes):
    features = create_features(concept=codes, rank=[2, 4, 1, 3])
    weights = add_coordinates(create_weights(concept=codes)[ORDER], {"rank": [2, 4, 1, 3]})
    scores = multiply(convert_array(features, kind), convert_array(weights, kind))
    assert scores == (VALUES @ WEIGHTS).tolist()


@pytest.mark.parametrize("call", ["multiply", "submit"])
@pytest.mark.parametrize("name", ["top_features", "sorted_index", "top_feature_ids", "feature_ids"])
def test_argsort_beside_a_matrix_does_not_reorder_it(multiply, tmp_path, call, name):
    np.savez(tmp_path / "a.npz", x=VALUES, **{name: ORDER})
    np.savez(tmp_path / "b.npz", x=WEIGHTS, **{name: ORDER})
    pd.DataFrame(WEIGHTS, columns=["risk"]).to_csv(tmp_path / "b.csv")
    for pair in [(pd.DataFrame(VALUES), tmp_path / "b.npz"), (tmp_path / "a.npz", tmp_path / "b.csv")]:
        if name.endswith("ids"):
            with pytest.raises(InvalidInputError, match="two orders"):
                multiply(*pair, call)
        else:
            assert multiply(*pair, call) == (VALUES @ WEIGHTS).tolist()


@pytest.mark.parametrize("call", ["multiply", "submit"])
@pytest.mark.parametrize("names", [["bmi", "sbp", "LDL", "age"], list("abcd")], ids=["one", "all"])
def test_names_that_differ_are_not_matched_by_their_counters(multiply, call, names):
    features = create_features(feature=[1, 2, 3, 4], analyte=NAMES)
    with pytest.raises(InvalidInputError, match="Use the same names"):
        multiply(features, create_weights(feature=[1, 2, 3, 4], analyte=names), call)


def save_pair(directory, feature_vectors, weight_vectors, order=IDENTITY):
    np.savez(directory / "a.npz", x=VALUES, **feature_vectors)
    np.savez(directory / "b.npz", x=WEIGHTS[order], **weight_vectors)
    return directory / "a.npz", directory / "b.npz"


def select_vector(name):
    return {"features_options": {"column_names": name}, "weights_options": {"row_ids": name}}


@pytest.mark.parametrize("call", ["multiply", "submit"])
@pytest.mark.parametrize(
    "name", ["index", "feature_index", "sort_key", "position", "feature_position", "index_no", "feature_ids"]
)
@pytest.mark.parametrize(
    "vectors",
    [([1, 3, 0, 2], ORDER), (IDENTITY, ORDER), (ORDER, IDENTITY), ([2, 4, 1, 3], [3, 1, 4, 2])],
    ids=["both", "weights", "features", "one_based"],
)
def test_two_argsorts_of_one_name_are_refused(multiply, tmp_path, call, name, vectors):
    with pytest.raises(InvalidInputError, match=f"{name}.*two orders.*argsort"):
        multiply(*save_pair(tmp_path, *({name: vector} for vector in vectors)), call)


def test_argsort_does_not_pair_with_a_permutation_of_another_name(multiply, tmp_path):
    features, weights = save_pair(tmp_path, {"position": [1, 3, 0, 2]}, {"sort_key": ORDER})
    for source in (features, pd.DataFrame(VALUES, columns=[1, 3, 0, 2])):
        with pytest.raises(InvalidInputError, match="argsort"):
            multiply(source, weights)


@pytest.mark.parametrize(("name", "labels"), [("feature_id", IDENTITY), ("input_features", CODES)])
def test_options_declare_an_ambiguous_vector_as_labels(multiply, tmp_path, name, labels):
    pair = save_pair(tmp_path, {name: labels}, {name: np.take(labels, ORDER)}, ORDER)
    assert multiply(*pair, **select_vector(name)) == (VALUES @ WEIGHTS).tolist()


@pytest.mark.parametrize("options", [{}, {"as_float": True, "precision_bits": 24}], ids=["exact", "scaled"])
@pytest.mark.parametrize("name", ["input_features", "lab_items"])
def test_codes_under_the_name_of_a_selection_in_two_orders_are_refused(multiply, tmp_path, name, options):
    pair = save_pair(tmp_path, {name: CODES}, {name: np.take(CODES, ORDER)}, ORDER)
    with pytest.raises(InvalidInputError, match=f"{name}' in two orders"):
        multiply(*pair, **options)
    assert np.allclose(multiply(*pair, match_by_position=True, **options), VALUES @ WEIGHTS[ORDER], rtol=1e-4)


@pytest.mark.parametrize(
    ("features", "weights", "order"),
    [
        ({"sort_key": ORDER}, {"sort_key": ORDER}, IDENTITY),
        ({"sort_key": ORDER}, {}, IDENTITY),
        ({"selected_features": CODES}, {"selected_features": CODES}, IDENTITY),
        ({"selected_features": CODES}, {"selected_features": [12, 25, 77, 80]}, IDENTITY),
        ({"selected_features": CODES}, {"top_features": sorted(CODES)}, IDENTITY),
        ({"top_features": [1, 3, 0, 2]}, {"top_features": ORDER}, IDENTITY),
        (
            {"feature_names": NAMES.astype(str), "lab_items": CODES},
            {"feature_names": NAMES[ORDER].astype(str), "lab_items": np.take(CODES, ORDER)},
            ORDER,
        ),
    ],
)
def test_vectors_that_contradict_no_match_are_accepted(multiply, tmp_path, features, weights, order):
    assert multiply(*save_pair(tmp_path, features, weights, order)) == (VALUES @ WEIGHTS).tolist()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="No selection is uploaded or holds positions.")
@pytest.mark.parametrize(("call", "codes"), [("submit", CODES), ("multiply", IDENTITY)])
def test_uploaded_or_small_codes_under_the_name_of_a_selection_give_no_wrong_scores(
    multiply, tmp_path, call, codes
):
    pair = save_pair(tmp_path, {"input_features": codes}, {"input_features": np.take(codes, ORDER)}, ORDER)
    with contextlib.suppress(InvalidInputError):
        assert multiply(*pair, call) == (VALUES @ WEIGHTS).tolist()


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="Labels have the same bytes.")
def test_argsort_named_index_is_ignored(multiply, tmp_path):
    np.savez(tmp_path / "b.npz", x=WEIGHTS, index=ORDER)
    assert multiply(pd.DataFrame(VALUES), tmp_path / "b.npz") == (VALUES @ WEIGHTS).tolist()


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/bugs/argsorts_named_sort_key_reorder_weights.md",
)
def test_argsorts_do_not_align_a_model_that_lists_only_some_features(multiply, tmp_path):
    np.savez(tmp_path / "a.npz", x=VALUES, sort_key=[1, 3, 0, 2])
    np.savez(tmp_path / "b.npz", x=WEIGHTS[:3], sort_key=[2, 0, 1])
    with pytest.raises(InvalidInputError):
        multiply(tmp_path / "a.npz", tmp_path / "b.npz", missing_weights="zero")
