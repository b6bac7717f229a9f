"""Inputs that once gave wrong scores with no error. Each goes through the public interface alone."""

from collections import namedtuple

import h5py
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import xarray as xr
import zarr

from privmm import InvalidInputError

CODE_FEATURES = "patient_id,250.00,401.9,428.0\na,1,0,0\nb,0,1,0\n"
COLUMNS = {"age": [54, 61], "visits": [2, 0]}
WEIGHTS = pd.Series({"visits": 0.5, "age": 0.25})


@pytest.fixture
def upload(harness, client, tmp_path):
    harness.finishes_jobs = True

    def upload_source(source, **options):
        if isinstance(source, str):
            (tmp_path / "input.csv").write_text(source)
            source = tmp_path / "input.csv"
        return client.upload(source, fractional_bits=14, **options)

    return upload_source


@pytest.fixture
def score(client, upload):
    def compute_scores(features, weights, feature_options=None, **weight_options):
        job = client.submit(upload(features, **feature_options or {}), upload(weights, **weight_options))
        return job.result(as_float=True).reshape(-1).tolist()

    return compute_scores


@pytest.mark.parametrize(
    ("weights", "id_column"),
    [
        ("icd,risk\n401.9,2\n428.0,3\n250.00,1\n", 0),
        ("code,risk\n401.9,2\n428.0,3\n250.00,1\n", 0),
        ("risk,icd\n2,401.9\n3,428.0\n1,250.00\n", 1),
        (",icd,risk\n0,401.9,2\n1,428.0,3\n2,250.00,1\n", "icd"),
        ('"","icd","risk"\n"1",401.9,2\n"2",428.0,3\n"3",250.00,1\n', "icd"),
    ],
)
def test_column_of_codes_needs_id_column(score, weights, id_column):
    with pytest.raises(InvalidInputError, match="id_column"):
        score(CODE_FEATURES, weights)
    assert score(CODE_FEATURES, weights, id_column=id_column) == [1, 2]


def test_float32_codes_are_refused(score):
    weights = pd.DataFrame({"icd": np.float32([401.9, 428, 250]), "risk": [2, 3, 1]})
    with pytest.raises(InvalidInputError, match="id_column"):
        score(CODE_FEATURES, weights)


@pytest.mark.parametrize("id_name", ["code", "icd"])
def test_header_of_codes_is_not_a_patient(score, id_name):
    features, weights = "250,401,428\n1,0,0\n0,1,0\n", f"{id_name},risk\n401,2\n428,3\n250,1\n"
    with pytest.raises(InvalidInputError, match="header=True"):
        score(features, weights)
    assert score(features, weights, {"header": True}, id_column=0) == [1, 2]


@pytest.mark.parametrize(
    "create_table",
    [pl.DataFrame, pa.table, pa.record_batch, lambda columns: xr.DataArray(pd.DataFrame(columns))],
    ids=["polars", "arrow_table", "arrow_batch", "xarray"],
)
def test_tables_keep_their_column_names(score, create_table):
    assert score(create_table(COLUMNS), WEIGHTS) == [14.5, 15.25]


@pytest.mark.parametrize(
    "features",
    [
        [pd.Series({"age": 54, "visits": 2})],
        [namedtuple("Row", ["age", "visits"])(54, 2)],
        type("Frame", (), {"columns": list(COLUMNS), "__array__": lambda *_, **__: np.ones((2, 2))})(),
    ],
    ids=["series_rows", "named_tuples", "unknown_frame"],
)
def test_labels_that_cannot_be_read_are_refused(score, features):
    with pytest.raises(InvalidInputError, match=r"labels.*DataFrame"):
        score(features, WEIGHTS)


def test_default_column_names_align_as_in_pandas(client, upload, score, tmp_path):
    features, weights = pd.DataFrame([[1, 10, 100], [2, 20, 200]]), pd.Series([3, 1, 2]).sort_values()
    assert score(features, weights) == (features @ weights).tolist() == [213, 426]
    assert score(features.to_numpy(), weights) == [321, 642]
    client.submit(client.upload(features), client.upload(features.T)).save(tmp_path / "scores.csv")
    assert (tmp_path / "scores.csv").read_text() == "10101,20202\n20202,40404\n"


@pytest.mark.parametrize(
    ("features", "weights"),
    [
        (pd.DataFrame([[1, 10, 100]])[[2, 0, 1]], pd.Series([3, 1, 2])),
        (pd.DataFrame([[1, 10, 100]], columns=list("cab")), pd.DataFrame(np.eye(3), columns=list("abc"))),
    ],
    ids=["default_index", "square"],
)
def test_permuted_features_do_not_meet_implied_row_ids_by_position(score, features, weights):
    with pytest.raises(InvalidInputError, match="id_column"):
        score(features, weights)
    assert (
        score(features, weights, id_column=False) == (features.values @ weights.values).reshape(-1).tolist()
    )


def test_other_spellings_of_a_counter_are_not_matched_by_position(score):
    with pytest.raises(InvalidInputError, match=r"'2\.0'.*match_by_position"):
        score("id,2.0,1.0\na,1,0\n", "id,w\n1,5\n2,7\n", id_column=0)


@pytest.mark.parametrize(
    "features", ["ID_001,54,2\nID_002,61,0\nID_003,47,5\n", "ID-1,54,2\nID-2,61,0\nID-3,47,5\n"]
)
def test_first_patient_is_not_a_header(score, features):
    assert score(features, np.ones((2, 1)), {"header": False}) == [56, 61, 52]


@pytest.mark.parametrize(
    ("features", "options", "message"),
    [
        ("id_a,54,2\nid_b,61,0\n", {}, "header="),
        ("P_ONE,,\nID_002,61,0\nID_003,47,5\n", {}, "header=|missing"),
        (",v,v\nyr,2020,2021\na,1,2\n", {}, "two rows.*header=True"),
        ("id,v,\nyr,2020,2021\na,1,2\n", {}, "two rows.*header=True"),
        ("v,v\n2020,2021\n1,2\n", {}, "two rows.*header=True"),
        ("a,b\n1,5,2\n3,5,4\n", {}, "3 fields.*delimiter"),
        ("0,5\n-0,25\n1,75\n", {"header": False}, "decimal=','"),
        ("id;a;b\n" + "P1;60;2\n" * 250 + "P250;60;2.000\n", {}, "line 252.*'2.000'.*thousands="),
    ],
    ids=lambda value: value[:24] if isinstance(value, str) else "",
)
def test_ambiguous_layout_is_refused(score, features, options, message):
    with pytest.raises(InvalidInputError, match=message):
        score(features, np.ones((2, 1)), options)


def test_text_columns_do_not_make_a_row_a_header(score):
    assert score("P1,F,UK,54\nP2,M,UK,61\n", [[1]], {"ignore_columns": [1, 2], "header": False}) == [54, 61]


@pytest.mark.parametrize(
    ("weights", "options"),
    [
        ("rsid;allele;weight\nrs11;A;0,5\nrs22;G;-0,25\n", {"ignore_columns": ["allele"], "decimal": ","}),
        ('"feature";"unit";"risk"\n"rs22";"y";-0,25\n"rs11";"y";0,5\n', {"ignore_columns": ["unit"]}),
        ('"x"\n"1" 0.5\n"2" -0.25\n', {}),
        ('"x"\n"rs22" -0,25\n"rs11" 0,5\n', {}),
        ("risk\n0,5\n-0,25\n", {"decimal": ","}),
        ("0,5\n-0,25\n", {"header": False, "decimal": ","}),
    ],
)
def test_delimiter_is_not_part_of_a_number(score, weights, options):
    features = "rs11,rs22\n1,0\n0,1\n" if "rs11" in weights else np.eye(2)
    assert score(features, weights, **options) == [0.5, -0.25]


def test_semicolon_weights_are_not_split_at_their_decimal_commas(score):
    with pytest.raises(InvalidInputError, match=r"'allele'.*ignore_columns"):
        score(np.eye(3), "rsid;allele;weight\nrs11;A;0,5\nrs22;G;-0,25\nrs33;T;1,75\n", decimal=",")


@pytest.fixture(params=["h5", "zarr2", "zarr3"])
def save_with_xarray(request, tmp_path):
    def save(values, **encoding):
        dataset = xr.Dataset({"values": (("patient", "feature"), values)})
        if request.param == "h5":
            dataset.to_netcdf(tmp_path / "a.h5", engine="h5netcdf", encoding={"values": encoding})
            return tmp_path / "a.h5"
        options = {"zarr_format": int(request.param[-1]), "consolidated": False}
        dataset.to_zarr(tmp_path / "a.zarr", encoding={"values": encoding}, **options)
        return tmp_path / "a.zarr"

    return save


def test_packed_values_are_unpacked(score, save_with_xarray):
    path = save_with_xarray([[1.25, 2.5]], dtype="int16", scale_factor=0.01, add_offset=1, _FillValue=-1)
    assert score(path, np.eye(2)) == [1.25, 2.5]


@pytest.mark.parametrize("dtype", ["int16", "float32"])
def test_declared_fill_value_is_missing(score, save_with_xarray, dtype):
    with pytest.raises(InvalidInputError, match=r"column 1.*missing"):
        score(save_with_xarray([[1, np.nan]], dtype=dtype, _FillValue=-9999), np.eye(2))


def test_attributes_of_an_open_array_apply(score):
    array = zarr.create_array({}, data=np.array([[125, 250]]), attributes={"scale_factor": 0.01})
    assert score(array, np.eye(2), {"column_names": False}) == [1.25, 2.5]


@pytest.mark.parametrize("fault", ["file", "dataset", "mapping"])
def test_virtual_dataset_needs_every_source(score, tmp_path, fault):
    layout = h5py.VirtualLayout((2, 2), "int64")
    for row in range(2):
        with h5py.File(tmp_path / f"part{row}.h5", "w") as file:
            file["values"] = [[row + 1, 5]]
        layout[row] = h5py.VirtualSource(f"part{row}.h5", "values", (1, 2))
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.create_virtual_dataset("values", layout)
    assert score(tmp_path / "a.h5", np.ones((2, 1))) == [6, 7]
    if fault == "file":
        (tmp_path / "part1.h5").unlink()
    elif fault == "dataset":
        h5py.File(tmp_path / "part1.h5", "w").close()
    else:
        layout = h5py.VirtualLayout((2, 2), "int64")
        layout[0] = h5py.VirtualSource("part0.h5", "values", (1, 2))
        with h5py.File(tmp_path / "a.h5", "w") as file:
            file.create_virtual_dataset("values", layout)
    with pytest.raises(InvalidInputError, match=r"virtual dataset.*source"):
        score(tmp_path / "a.h5", np.ones((2, 1)))


@pytest.mark.parametrize("is_frame", [False, True])
def test_binary_ids_are_text(client, upload, tmp_path, is_frame):
    table = pa.table({"id": pa.array([b"P007"]), "age": [54]})
    pq.write_table(table, tmp_path / "a.parquet")
    features = upload(table.to_pandas() if is_frame else tmp_path / "a.parquet")
    assert client.submit(features, upload([[1]])).get_labels().row_ids == ["P007"]


def test_index_column_without_pandas_metadata_is_not_a_model(score, tmp_path):
    pq.write_table(pa.table({"risk": [2, 3], "__index_level_0__": [0, 1]}), tmp_path / "b.parquet")
    assert score([[1, 10]], tmp_path / "b.parquet") == [32]


def test_fixed_point_product_is_not_read_as_integers(client, upload, score, tmp_path):
    client.submit(upload([[0.5]]), upload([[3]])).save(tmp_path / "c.parquet")
    with pytest.raises(InvalidInputError, match=r"2\^-28.*raw_values"):
        score(tmp_path / "c.parquet", [[1]])
