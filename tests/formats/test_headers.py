"""A header is read only if the file's structure proves it. Otherwise the refusal names the options."""

import csv
import io

import numpy as np
import pandas as pd
import pytest

from privmm.errors import InvalidInputError
from tests.formats import test_text

read_text = test_text.read_text
NAMES = ["# meds", "age", "bmi"]
ROWS = [[3, 54, 27], [8, 61, 22]]
FRAME = pd.DataFrame(ROWS, ["P0", "P1"], NAMES)
FIRST_LINE = {"header": True, "skip_rows": 0}


@pytest.mark.parametrize(
    ("content", "options", "expected_names", "expected_rows"),
    [
        ("# one,two\nage,Na\n54,140\n", {}, ["age", "Na"], [[54, 140]]),
        ("# alpha,0.01\nage,bmi\n54,27\n", {}, ["age", "bmi"], [[54, 27]]),
        ("North, adults\nid,age,bmi\np1,54,27\n", {}, ["age", "bmi"], [[54, 27]]),
        ("Model\n\nrisk\n5\n", {}, ["risk"], [[5]]),
        ("Cohort,,\n,,\nid,2020,2021\np1,5,6\n", {}, ["2020", "2021"], [[5, 6]]),
        ("# export\n,0\n0,5\n", {}, ["0"], [[5]]),
        ("na,k,none\n140,4,1\n", {}, ["na", "k", "none"], [[140, 4, 1]]),
        ("id,Na\np1,140\n", {}, ["Na"], [[140]]),
        ("feature,0\nage,4\n", {"is_weights": True}, ["0"], [[4]]),
        ("patient_id,0,1\np1,5,6\n", {}, ["0", "1"], [[5, 6]]),
        ("patient_id,250,401\np1,5,6\n", {"is_weights": False}, ["250", "401"], [[5, 6]]),
        ("mrn,250,401\n7,5,6\n", {"id_column": "mrn"}, ["250", "401"], [[5, 6]]),
        ("feature,risk\nsite_id,4\n", {}, ["risk"], [[4]]),
        ('"risk"\n"# meds"\t10\n"age"\t1\n', {}, ["risk"], [[10], [1]]),
        ("age,sbp\n54,120\n", {"name": "a.tsv"}, ["age", "sbp"], [[54, 120]]),
        ("risk\n0,5\n", {"name": "a.tsv", "fractional_bits": 1}, ["risk"], [[1]]),
    ],
)
def test_evident_header_needs_no_option(read_text, content, options, expected_names, expected_rows):
    rows, matrix = read_text(content, **options)
    assert (matrix.column_names, rows) == (expected_names, expected_rows)


@pytest.mark.parametrize("cells", [",", "NA,NA", "null,"])
def test_first_row_of_missing_values_is_data(read_text, cells):
    rows, matrix = read_text(f"who,sex,a,b\nann,F,{cells}\nbob,M,1,2\n", fill_missing=9, ignore_columns="sex")
    assert (rows, matrix.row_ids) == ([[9, 9], [1, 2]], ["ann", "bob"])


@pytest.mark.parametrize("line_end", ["\n", "\r\r\n"])
def test_first_row_of_invalid_values_is_not_the_header(read_text, line_end):
    with pytest.raises(InvalidInputError, match=r"line 1.*line . \('ann', 'unknown'\).*skip_rows"):
        read_text("who,age\nann,unknown\nbob,54\n".replace("\n", line_end))


@pytest.mark.parametrize(
    "content",
    [
        "7,3\n1,0\n2,5\n",
        "2019\n500\n600\n",
        "0,1,2\n5,6,7\n",
        '"7","3"\n1,2\n',
        "visit_1,48,30\nvisit_2,1,0\n",
        "north,2020,2021\nsouth,1,2\n",
        "site_id,2\nage,1\n",
        "Na,3\nK,4\n",
        "NA\n140\n",
        "p1,,\np2,60,1\n",
    ],
)
def test_other_first_line_needs_header(read_text, content):
    with pytest.raises(InvalidInputError, match=r"line 1.*header=True.*header=False") as error:
        read_text(content, fill_missing=9)
    options = {"fill_missing": 9, "skip_rows": 0 if "skip_rows=0" in str(error.value) else None}
    assert len(read_text(content, header=True, **options)[0]) == content.count("\n") - 1
    assert len(read_text(content, header=False, **options)[0]) == content.count("\n")


@pytest.mark.parametrize("title", ["Cohort,,", "# north,adults,baseline", "#north,adults,baseline", "# a,b"])
@pytest.mark.parametrize("options", [{}, {"header": True}], ids=str)
def test_title_above_numbers_needs_skip_rows(read_text, title, options):
    content = f"{title}\n48,30,125\n1,2,3\n"
    with pytest.raises(InvalidInputError, match="skip_rows=1"):
        read_text(content, **options)
    assert read_text(content, header=True, skip_rows=1)[0] == [[1, 2, 3]]
    assert read_text(content, header=False, skip_rows=1)[0] == [[48, 30, 125], [1, 2, 3]]


@pytest.mark.parametrize(
    "content",
    [
        FRAME.to_csv(index=False),
        FRAME.to_csv(index=False, lineterminator="\r\r\n"),
        FRAME.to_csv(index_label=False),
        FRAME.to_csv(sep=" ", index_label=False, quoting=csv.QUOTE_NONNUMERIC),
        FRAME.set_axis([104, 101]).to_csv(index_label=False, sep="\t"),
        "# meds age bmi\n" + FRAME.to_csv(header=False, sep=" "),
    ],
    ids=["plain", "blank_lines", "row_names", "r_quotes", "integer_row_names", "spaces"],
)
def test_header_that_starts_with_a_hash_is_never_skipped(read_text, content):
    with pytest.raises(InvalidInputError, match="skip_rows=0, with header=True"):
        read_text(content)
    rows, matrix = read_text(content, listed_columns=set(NAMES), **FIRST_LINE)
    assert (rows, matrix.column_names) == (ROWS, NAMES)


def test_hash_of_numpy_is_not_part_of_the_first_name(read_text):
    for options in ({}, {"listed_columns": {"meds", *NAMES}}):
        assert read_text(FRAME.to_csv(index=False), **FIRST_LINE, **options)[1].column_names[0] == "meds"


@pytest.mark.parametrize("delimiter", ",\t;| ")
@pytest.mark.parametrize("comment", ["", "export", "source,EHR", "alpha,0.01"])
def test_savetxt_output_has_no_header(read_text, comment, delimiter):
    np.savetxt(file := io.StringIO(), ROWS, delimiter=delimiter, header=comment.replace(",", delimiter))
    rows, matrix = read_text(file.getvalue())
    assert (rows, matrix.column_names, matrix.refusals.unproven_rows) == (ROWS, None, None)


@pytest.mark.parametrize(
    ("comment", "delimiter"), [("a,b,c", " "), ("a b c", ","), ("a,b,c\nexported", ","), ("a\nb\nc", " ")]
)
def test_savetxt_comment_with_a_word_for_each_column_needs_an_option(read_text, comment, delimiter):
    np.savetxt(file := io.StringIO(), ROWS, delimiter=delimiter, header=comment)
    with pytest.raises(InvalidInputError, match=r"column_names.*header=False"):
        read_text(file.getvalue())
    assert read_text(file.getvalue(), header=False)[0] == ROWS
    rows, matrix = read_text(file.getvalue(), column_names=list("abc"))
    assert (rows, matrix.column_names) == (ROWS, list("abc"))


@pytest.mark.parametrize("cells", ['NA "<5"', '">90" "<5"', 'NA "high"', '"low" "high"'])
@pytest.mark.parametrize("header", ['"bmi" "crp"\n', '"id" "bmi" "crp" \n'], ids=["r", "final_delimiter"])
def test_first_patient_without_a_number_is_not_the_header(read_text, header, cells):
    with pytest.raises(InvalidInputError):
        read_text(f'{header}"p1" {cells}\n"p2" 22 "8"\n"p3" 31 "12"\n')


def test_censored_values_are_no_header(read_text):
    with pytest.raises(InvalidInputError, match="header=False"):
        read_text("p1,<5,NA\np2,8,22\n")
    assert read_text("id,<18,>65\np1,8,22\n")[1].column_names == ["<18", ">65"]


@pytest.mark.parametrize("row", [0, 1, 2])
def test_space_delimited_row_of_missing_values_is_a_row(read_text, row):
    frame = pd.DataFrame(np.insert(np.array(ROWS, float), row, np.nan, 0), columns=["meds", "age", "bmi"])
    content, options = frame.to_csv(sep=" ", index=False), {"fill_missing": 9, **FIRST_LINE}
    with pytest.raises(InvalidInputError, match="skip_empty_rows"):
        read_text(content, **options)
    assert read_text(content, skip_empty_rows=True, **options)[0] == ROWS
    assert (
        read_text(f"{content}\n \n", skip_empty_rows=False, **options)[0] == frame.fillna(9).values.tolist()
    )


@pytest.mark.parametrize("id_name", ["feature", "patient_id"])
def test_quoted_title_above_a_header_with_an_id_name(read_text, id_name):
    assert read_text(f'"Model v3"\n"{id_name}","risk"\n"age",2\n')[0] == [[2]]


def test_feature_with_a_suffix_holds_values(read_text):
    assert read_text("Feature (a),feature (b)\n1,2\n")[0] == [[1, 2]]
