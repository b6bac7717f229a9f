"""Row IDs that the default rules chose are written only if no unused column could be the true one."""

import pandas as pd
import pyarrow as pa
import pytest

from privmm.errors import InvalidInputError
from tests.formats.reading import read_matrix

COHORT = pd.DataFrame({"age": [54, 61, 70, 48], "visits": [2, 0, 1, 3]})
USED = {"used_columns": set(COHORT)}
TEXT_IDS, NUMERIC_IDS = ["p1", "p2", "p3", "p4"], [17, 5, 9, 12]


def read_written_ids(source, **options):
    matrix = read_matrix(source, **options)[1]
    if matrix.refusals.undeclared_rows:
        raise InvalidInputError(matrix.refusals.undeclared_rows)
    return matrix.row_ids


def concatenate_sites(frame):
    return pd.concat({"north": frame.iloc[:2], "south": frame.iloc[2:]})


@pytest.fixture(params=["pandas", "arrow", "parquet", "csv"])
def store_frame(request, tmp_path):
    def store(frame):
        if request.param in ("pandas", "arrow"):
            return frame if request.param == "pandas" else pa.table(frame)
        getattr(frame, f"to_{request.param}")(path := tmp_path / f"a.{request.param}")
        return path

    return store


@pytest.mark.parametrize("ids", [TEXT_IDS, NUMERIC_IDS], ids=["text", "numbers"])
def test_index_of_several_levels_needs_id_column(store_frame, ids):
    frame = concatenate_sites(COHORT.set_axis(ids))
    with pytest.raises(InvalidInputError, match="id_column"):
        read_written_ids(store_frame(frame))
    source = store_frame(frame.rename_axis([None, "patient"]))
    assert read_written_ids(source, id_column="patient") == list(map(str, ids))


@pytest.mark.parametrize("name", ["patient", "subject", "member_no", "PATID"])
@pytest.mark.parametrize("ids", [TEXT_IDS, NUMERIC_IDS], ids=["text", "numbers"])
@pytest.mark.parametrize(
    "add_labels",
    [
        lambda frame: frame,
        lambda frame: frame.set_axis([3, 0, 1, 2]),
        concatenate_sites,
        lambda frame: frame.assign(site_id=[1, 1, 2, 2]),
        lambda frame: frame.assign(date=["2026-01-03", "2026-01-04"] * 2)[["date", *frame]],
    ],
    ids=["none", "row_numbers", "sites", "site_id", "dates"],
)
def test_other_labels_do_not_replace_an_unused_column(store_frame, add_labels, name, ids):
    source = store_frame(add_labels(COHORT.assign(**{name: ids})))
    with pytest.raises(InvalidInputError, match=f"'{name}'.*id_column"):
        read_written_ids(source, **USED)
    assert read_written_ids(source, id_column=name, **USED) == list(map(str, ids))
    assert read_written_ids(source, id_column=False, **USED) is None


@pytest.mark.parametrize("option_name", ["listed_columns", "used_columns"])
@pytest.mark.parametrize("name", ["who", "study_id"])
def test_ids_beside_unused_text_must_be_unique(store_frame, option_name, name):
    frame = COHORT.assign(**{name: TEXT_IDS}, sex=list("FMFF"))[[name, "sex", *COHORT]]
    options = {option_name: set(COHORT)}
    assert read_written_ids(store_frame(frame), **options) == TEXT_IDS
    source = store_frame(frame.assign(**{name: "p1"}))
    with pytest.raises(InvalidInputError, match=r"repeats 'p1'.*'sex'.*id_column.*allow_duplicate_ids"):
        read_written_ids(source, **options)
    assert read_written_ids(source, id_column=name, **options) == ["p1"] * 4
    assert read_written_ids(source, allow_duplicate_ids=True, **options) == ["p1"] * 4


def test_ids_may_repeat_if_every_column_is_used(store_frame):
    assert read_written_ids(store_frame(COHORT.assign(patient_id=7)), **USED) == ["7"] * 4


def test_index_is_no_value_column_without_row_ids(store_frame):
    rows, matrix = read_matrix(store_frame(COHORT.set_axis(NUMERIC_IDS)), id_column=False)
    assert (rows, matrix.row_ids, matrix.refusals.unproven_rows) == (COHORT.values.tolist(), None, None)


def test_plink_individuals_of_two_families_need_distinct_ids(tmp_path):
    path = tmp_path / "a.raw"
    path.write_text("FID IID PAT MAT SEX PHENOTYPE rs1_A\nF1 1 0 0 1 -9 0\nF2 1 0 0 1 -9 2\n")
    with pytest.raises(InvalidInputError, match=r"repeats '1' in 'IID'.*allow_duplicate_ids"):
        read_written_ids(path)
    assert read_written_ids(path, allow_duplicate_ids=True) == ["1", "1"]


@pytest.mark.parametrize(
    ("name", "options"), [("patient_id", {}), ("patient_id", {"id_column": "patient_id"}), (None, {})]
)
def test_arrow_table_needs_its_row_ids_in_a_column(name, options):
    frame = pd.DataFrame({"age": [61, 54]}, pd.RangeIndex(7, 9, name=name))
    with pytest.raises(InvalidInputError, match="preserve_index=True"):
        read_written_ids(pa.Table.from_pandas(frame).sort_by("age"), **options)
    table = pa.Table.from_pandas(frame, preserve_index=True)
    assert read_written_ids(table.sort_by("age"), **options) == ["8", "7"]


@pytest.mark.parametrize("other_name", ["date", "site_id"])
@pytest.mark.parametrize(("name", "ids"), [("patient", TEXT_IDS), ("MRN", NUMERIC_IDS)])
def test_distinct_labels_do_not_replace_an_unused_patient_column(store_frame, other_name, name, ids):
    source = store_frame(pd.DataFrame({other_name: list("abcd"), name: ids}).join(COHORT))
    with pytest.raises(InvalidInputError, match=f"'{name}'.*id_column"):
        read_written_ids(source, **USED)
    assert read_written_ids(source, id_column=name, **USED) == list(map(str, ids))


def test_row_ids_label_any_table_without_ids(tmp_path):
    frame = pd.DataFrame({"risk": [3, 2]})
    frame.to_parquet(tmp_path / "a.parquet", index=False)
    for source in (frame, tmp_path / "a.parquet", pa.table({"risk": [3, 2]})):
        assert read_matrix(source, row_ids=["bmi", "age"])[1].row_ids == ["bmi", "age"]
