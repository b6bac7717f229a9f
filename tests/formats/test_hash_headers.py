"""A first name such as `# meds` does not make a header a comment."""

import csv
import io

import numpy as np
import pandas as pd
import pytest

from privmm.client.scoring.factors import Factor
from privmm.client.scoring.read_settings import UsedColumns
from privmm.errors import InvalidInputError
from tests.formats import test_text

read_text = test_text.read_text
NAMES = ["# meds", "age", "bmi"]
ROWS = [[3, 54, 27], [8, 61, 22], [2, 47, 31]]
FRAME = pd.DataFrame(ROWS, ["P0", "P1", "P2"], NAMES)
PLAIN_CSV = FRAME.to_csv(index=False)
R_OPTIONS = {"index_label": False, "quoting": csv.QUOTE_NONNUMERIC}
CONTENTS = {
    "r_tabs": FRAME.to_csv(sep="\t", **R_OPTIONS),
    "r_spaces": FRAME.to_csv(sep=" ", **R_OPTIONS),
    "no_index_label": FRAME.to_csv(index_label=False),
    "final_delimiter_in_rows": PLAIN_CSV.replace("\n", ",\n").replace(",\n", "\n", 1),
    "final_delimiter_in_header": PLAIN_CSV.replace("\n", ",\n", 1),
    "blank_lines": PLAIN_CSV.replace("\n", "\r\r\n"),
    "plain": PLAIN_CSV,
}


@pytest.mark.parametrize("case", CONTENTS)
def test_header_is_read(read_text, case):
    rows, matrix = read_text(CONTENTS[case])
    assert (rows, matrix.column_names) == (ROWS, NAMES if case.startswith("r_") else ["meds", *NAMES[1:]])
    for option_name in ("listed_columns", "used_columns"):
        rows, matrix = read_text(CONTENTS[case], **{option_name: set(NAMES)})
        assert (rows, matrix.column_names) == (ROWS, NAMES)


def test_numpy_prefix_is_removed_if_weights_list_the_bare_name(read_text):
    assert read_text(PLAIN_CSV, listed_columns={"meds", *NAMES})[1].column_names[0] == "meds"


def test_single_r_column_keeps_its_first_row(read_text):
    assert read_text(FRAME[NAMES[:1]].to_csv(**R_OPTIONS), header=True)[0] == [[3], [8], [2]]


def test_first_weight_row_is_no_comment(read_text):
    rows, matrix = read_text('"risk"\n"# meds"\t10\n"age"\t1\n', is_weights=True)
    assert (rows, matrix.row_ids, matrix.column_names) == ([[10], [1]], NAMES[:2], ["risk"])


@pytest.mark.parametrize("weights", [np.ones((3, 1)), FRAME.T], ids=["array", "named"])
@pytest.mark.parametrize(
    ("comment", "delimiter"),
    [("# export", ","), ("# Sorted, checked, unchanged", ","), ("# n=3,k=3,v=a", ","), ("# by the age", " ")],
)
def test_comment_above_data_is_skipped(read_text, comment, delimiter, weights):
    listed_columns = UsedColumns([Factor("m", weights, "weights", {"value_bits": None})], None)
    content = f"{comment}\n{FRAME.to_csv(header=False, sep=delimiter)}"
    rows, matrix = read_text(content, listed_columns=listed_columns)
    assert (rows, matrix.column_names) == (ROWS, None)


@pytest.mark.parametrize(
    "options",
    [
        {"listed_columns": set(NAMES)},
        pytest.param({}, marks=pytest.mark.xfail(strict=True, reason="hash_header_dropped_as_comment")),
    ],
    ids=["with_weights", "upload"],
)
def test_header_with_the_form_of_prose_is_read(read_text, options):
    content = "# meds age bmi\n" + FRAME.to_csv(header=False, sep=" ")
    assert read_text(content, **options)[1].column_names == NAMES


def test_blank_line_below_comment_has_a_clear_error(read_text):
    content = "# export\n\n3,54\n8,61\n"
    with pytest.raises(InvalidInputError, match="skip_rows=2"):
        read_text(content)
    assert read_text(content, skip_rows=2)[0] == [[3, 54], [8, 61]]


@pytest.mark.parametrize("delimiter", ",\t;| ")
@pytest.mark.parametrize("number_format", ["%d", "%.2f", "%.18e"])
@pytest.mark.parametrize("comment", ["Trained on 12,000 patients", "source,EHR", "alpha,0.01"])
def test_comment_with_delimiter_keeps_first_column(read_text, comment, number_format, delimiter):
    file = io.StringIO()
    np.savetxt(file, ROWS, number_format, delimiter, header=comment.replace(",", delimiter))
    for options in ({}, {"is_weights": True}, {"listed_columns": set(NAMES)}):
        rows, matrix = read_text(file.getvalue(), **options)
        assert (rows, matrix.column_names, matrix.row_ids) == (ROWS, None, None)


@pytest.mark.parametrize("data", ["P0,3,54\nP1,8,61\n", "3,54,\n8,61,\n"])
@pytest.mark.parametrize(
    ("comment", "options"),
    [
        ("Trained on 12,000 patients", {}),
        ("weights[feature,model]", {}),
        ("alpha,0.01", {}),
        ("source,EHR", {"is_weights": True}),
        ("source,EHR", {"listed_columns": {"age", "bmi"}}),
    ],
)
def test_comment_with_one_cell_per_value_is_skipped(read_text, comment, options, data):
    rows, matrix = read_text(f"# {comment}\n{data}", **options)
    assert (rows, matrix.column_names) == ([[3, 54], [8, 61]], None)


def test_header_with_one_listed_name_in_another_case_is_read(read_text):
    assert read_text(CONTENTS["no_index_label"], listed_columns={"BMI"})[1].column_names[1:] == NAMES[1:]


def test_listed_header_above_integer_ids_is_read(read_text):
    content = FRAME.set_axis([104, 101, 109]).to_csv(index_label=False, sep="\t")
    rows, matrix = read_text(content, listed_columns=set(NAMES))
    assert (rows, matrix.column_names) == (ROWS, NAMES)


def test_comment_above_header_of_years_is_skipped(read_text):
    assert read_text("# source,EHR\nwho,2019,2020\nP0,3,54\n", header=True)[0] == [[3, 54]]


def test_two_possible_headers_are_refused(read_text):
    content = "# source,EHR\nwho,30,60\nann,3,54\n"
    with pytest.raises(InvalidInputError, match=r"skip_rows=0 .* skip_rows=1"):
        read_text(content, header=True)
    assert read_text(content, header=True, skip_rows=0)[0] == [[30, 60], [3, 54]]
    assert read_text(content, header=True, skip_rows=1)[0] == [[3, 54]]


@pytest.mark.parametrize("table", ["0,1,\n3,54,\n", "2019,2020,\n3,54,\n"])
def test_comment_above_numeric_header_with_final_delimiter_is_skipped(read_text, table):
    assert read_text(f"# source,EHR\n{table}", header=True)[0] == [[3, 54]]


def test_comment_above_numeric_header_without_id_name_is_skipped(read_text):
    assert read_text("# source,EHR\n0,1,2\n" + FRAME.to_csv(header=False))[0] == ROWS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A comment above four columns has these bytes.")
def test_header_above_integer_ids_is_read_without_weights(read_text):
    content = FRAME.set_axis([4, 1, 9]).to_csv(index_label=False)
    assert read_text(content)[0] == ROWS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="NumPy's header has the form of this comment.")
def test_comment_with_one_cell_per_numeric_name_is_skipped(read_text):
    assert read_text("# source,EHR\n2019,2020\n3,54\n", header=True)[0] == [[3, 54]]


@pytest.mark.parametrize("comment", ['"# model","ridge"', '"# On 12,000 patients",ridge', '"# alpha",0.01'])
@pytest.mark.parametrize("quoting", [csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
def test_quoted_comment_keeps_first_column(read_text, comment, quoting):
    content = f"{comment}\n{FRAME.to_csv(header=False, index=False, quoting=quoting)}"
    assert read_text(content, is_weights=True)[0] == read_text(content)[0] == ROWS


def test_quoted_header_above_quoted_row_numbers_is_read(read_text):
    rows, matrix = read_text(FRAME.set_axis(["1", "2", "3"]).to_csv(**R_OPTIONS))
    assert (rows, matrix.column_names) == (ROWS, NAMES)
