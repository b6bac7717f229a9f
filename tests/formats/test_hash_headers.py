"""A first name such as `# meds` does not make a header a comment."""

import csv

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
