"""Text whose cells could be cut, shifted or taken for the wrong row gives the right table or a refusal."""

import csv

import numpy as np
import pandas as pd
import pytest

from privmm.errors import InvalidInputError
from tests.formats import test_text
from tests.formats.reading import read_matrix

read_text = test_text.read_text
USED = {"used_columns": {"age", "sbp"}}
ROWS = [[54, 120, 0], [61, 135, 0], [47, 110, 0]]


@pytest.mark.parametrize("options", [USED, {"ignore_columns": ["pulse"]}], ids=["unused", "ignored"])
@pytest.mark.parametrize(
    "content",
    [
        "id,age,sbp,pulse\np1,54,120,70\np2,61,1",
        "id,age,sbp,pulse\np1,54,120,70\np2,135,72\np3,47,110,60\n",
        "id,age,sbp,pulse,\np1,54,120,70,\np2,135,72,\n",
        "id,age,sbp,pulse\np1,54,120,\np2,61,5,135,\n",
    ],
    ids=["truncated", "short", "short_with_final_delimiter", "long"],
)
def test_line_of_another_length_is_refused(read_text, content, options):
    with pytest.raises(InvalidInputError, match=r"line 3 has \d fields"):
        read_text(content, **options)


@pytest.mark.parametrize("content", ["id,a,b,\nx,1,2,\ny,3,4\n", "id,a,b\nx,1,2\ny,3,4,\n"])
def test_final_delimiter_is_optional(read_text, content):
    assert read_text(content)[0] == [[1, 2], [3, 4]]


def format_r_table(row_names, last_cells, delimiter="\t", quote='"'):
    lines = [[f"{quote}{name}{quote}" for name in ("patient_id", "age", "sbp", "died")]]
    for name, patient_id, row, last_cell in zip(row_names, (907, 311, 640), ROWS, last_cells, strict=True):
        lines.append([f"{quote}{name}{quote}", str(patient_id), str(row[0]), str(row[1]), last_cell])
    return "".join(delimiter.join(line) + "\n" for line in lines)


@pytest.mark.parametrize("delimiter", "\t,; ")
def test_r_table_with_missing_last_cells(read_text, delimiter):
    rows, matrix = read_text(format_r_table("123", ["", "2026-01-02", ""], delimiter), **USED)
    assert (rows, matrix.row_ids) == (ROWS, ["907", "311", "640"])


@pytest.mark.parametrize("delimiter", "\t,; ")
def test_r_table_with_an_empty_last_column_needs_row_names(read_text, delimiter):
    content = format_r_table("123", ["", "", ""], delimiter)
    with pytest.raises(InvalidInputError, match=r"row_names=True.*row_names=False"):
        read_text(content, **USED)
    rows, matrix = read_text(content, row_names=True, **USED)
    assert (rows, matrix.row_ids) == (ROWS, ["907", "311", "640"])


@pytest.mark.parametrize("quote", ['"', ""])
def test_quoted_ids_before_a_final_delimiter_are_not_row_names(read_text, quote):
    content = '"id","age","sbp"\n"1",~54~,~120~,\n"2",~61~,~135~,\n'.replace("~", quote)
    with pytest.raises(InvalidInputError, match="row_names=False"):
        read_text(content, fill_missing=0)
    assert read_text(content, fill_missing=0, row_names=False)[0] == [[54, 120], [61, 135]]


@pytest.mark.parametrize("quote", ['"', ""])
@pytest.mark.parametrize(
    "rows",
    [
        "~1~ 907 54  120 7\n~2~ 311 61  135 8\n",
        "~1~ 907 54 120  \n~2~ 311 61 135  \n",
        "~1~ 907 54 3 120 \n~2~ 311 61  135 8\n",
    ],
    ids=["inner_column", "last_two_columns", "different_columns"],
)
def test_spaces_around_an_empty_cell_of_r_are_not_merged(read_text, rows, quote):
    content = f"~patient_id~ ~age~ ~ldl~ ~sbp~ ~died~\n{rows}".replace("~", quote)
    with pytest.raises(InvalidInputError, match=r"empty cell.*row_names=False"):
        read_text(content, "a.txt", used_columns={"age"})


@pytest.mark.parametrize(
    "content",
    [
        "id age\n1   54\n2   61\n",
        "id age\n 1  54\n 2  61\n",
    ],
)
def test_spaces_that_align_columns_are_merged(read_text, content):
    assert read_text(content, "a.txt")[0] == [[54], [61]]


def test_comma_in_the_name_of_one_column_is_no_delimiter(read_text):
    values, expected = "\n0,5\n1,75\n", [[2], [7]]
    rows, matrix = read_text(f"risk, 10 years{values}", "a.tsv", fractional_bits=2)
    assert (rows, matrix.column_names) == (expected, ["risk, 10 years"])
    for header, name, option_name, value in (
        ("risk,10y", "a.tsv", "decimal", ","),
        ("risk, 10 years", "a.csv", "delimiter", ";"),
    ):
        with pytest.raises(InvalidInputError, match=f"{option_name}='{value}' or delimiter=','"):
            read_text(header + values, name, fractional_bits=2)
        assert read_text(header + values, name, fractional_bits=2, **{option_name: value})[0] == expected
        assert read_text(header + values, name, delimiter=",")[0] == [[0, 5], [1, 75]]


@pytest.mark.parametrize(("row_names", "quote"), [("123", ""), ("258", ""), ("825", ""), ("825", '"')])
def test_row_names_or_a_final_delimiter_need_an_option(read_text, row_names, quote):
    content = format_r_table(row_names, ["", "", ""], quote=quote)
    with pytest.raises(InvalidInputError, match=r"row_names=True.*row_names=False"):
        read_text(content, **USED)
    assert read_text(content, row_names=True, **USED)[0] == ROWS
    assert read_text(content, row_names=False)[1].row_ids == list(row_names)


@pytest.mark.parametrize("options", [USED, {"ignore_columns": ["bmi"]}], ids=["unused", "ignored"])
@pytest.mark.parametrize("delimiter", "\t|,")
@pytest.mark.parametrize("plain_row_count", [0, 300])
def test_decimal_commas_of_an_unread_column_make_a_dot_ambiguous(
    read_text, options, delimiter, plain_row_count
):
    content = "id:age:bmi:sbp\n" + 'p0:5:"20,1":7\n' * plain_row_count + 'p1:54:"20,1":150.811\n'
    content = content.replace(":", delimiter)
    with pytest.raises(InvalidInputError, match=r"'150\.811'.*thousands="):
        read_text(content, fractional_bits=0, **options)
    assert read_text(content, thousands=".", **options)[0][-1][-1] == 150811


@pytest.mark.parametrize("delimiter", ",\t")
def test_late_decimal_comma_of_an_unread_column_makes_a_dot_ambiguous(read_text, delimiter):
    content = ("id:bmi:wbc\n" + "p0::7.500\n" * 300 + 'p1:"20,1":7.500\n').replace(":", delimiter)
    with pytest.raises(InvalidInputError, match=r"decimal commas.*thousands="):
        read_text(content, fractional_bits=1, used_columns={"wbc"})
    assert read_text(content, fractional_bits=1, used_columns={"wbc"}, decimal=".")[0][-1] == [0, 15]


def test_dot_among_hundreds_is_ambiguous(read_text):
    with pytest.raises(InvalidInputError, match=r"'1\.234'.*thousands="):
        read_text("id\tcost\np1\t987\np2\t1.234\n", fractional_bits=0)
    assert read_text("id\tcost\np1\t987\np2\t1.25\np3\t1.234\n", fractional_bits=2)[0] == [[3948], [5], [5]]


@pytest.mark.parametrize("delimiter", ", ")
@pytest.mark.parametrize("first_row", [[54, 120, np.nan], [np.nan] * 3], ids=["last", "all"])
def test_numpy_header_above_missing_values(read_text, tmp_path, delimiter, first_row):
    header = delimiter.join(["age", "sbp", "bmi"])
    np.savetxt(tmp_path / "saved", [first_row, [61, 135, 27]], delimiter=delimiter, header=header)
    rows, matrix = read_text((tmp_path / "saved").read_text(), fill_missing=9, header=True, skip_rows=0)
    assert (rows, matrix.column_names) == (
        [np.nan_to_num(first_row, nan=9).tolist(), [61, 135, 27]],
        header.split(delimiter),
    )


def test_repeated_header_is_not_a_row(read_text):
    with pytest.raises(InvalidInputError, match=r"line 3.*repeats the header"):
        read_text("id,2020,2021\np1,5,7\nid,2020,2021\np2,1,0\n")


@pytest.mark.parametrize("spelling", ["NA", "#N/A", "NULL", "nan", "None", "<NA>", "\\N", "."])
@pytest.mark.parametrize("options", [{}, {"id_column": "patient_id"}], ids=["detected", "given"])
def test_spelling_of_a_null_is_a_missing_row_id(read_text, spelling, options):
    content = f"patient_id,age\np1,54\n{spelling},61\n"
    with pytest.raises(InvalidInputError, match=r"line 3.*missing row ID.*raw_values"):
        read_text(content, **options)
    assert read_text(content, raw_values=True)[1].row_ids == ["p1", spelling]


def test_sodium_is_a_row_id(read_text):
    assert read_text(",risk\nK,1\nNa,2\n")[1].row_ids == ["K", "Na"]
    assert read_text("feature,risk\nK,1\nNA,2\n")[1].row_ids == ["K", "NA"]


def test_stray_quotes_do_not_merge_rows(read_text):
    content = 'id\tage\tsbp\tnote\np1\t54\t120\t"tall\np2\t61\t135\tok\np3\t47\t110\t6 ft 2"\n'
    with pytest.raises(InvalidInputError, match=r"line 2.*line 4.*stray quotes"):
        read_text(content, "a.tsv", **USED)


def test_blank_lines_that_end_one_column_are_not_dropped_from_a_fill(read_text):
    content = "age\n54\n\n\n"
    with pytest.raises(InvalidInputError, match=r"line 3.*skip_empty_rows"):
        read_text(content, fill_missing=9)
    assert read_text(content, fill_missing=9, skip_empty_rows=False)[0] == [[54], [9], [9]]
    assert read_text(content, fill_missing=9, skip_empty_rows=True)[0] == read_text(content)[0] == [[54]]


def test_blank_lines_that_start_one_column_are_not_dropped_from_a_fill(read_text):
    content, options = "\n\n5\n6\n", {"fill_missing": 9, "skip_empty_rows": False, "header": False}
    with pytest.raises(InvalidInputError, match=r"line 1.*skip_empty_rows"):
        read_text(content, fill_missing=9, header=False)
    assert read_text(content, **options)[0] == [[9], [9], [5], [6]]
    assert read_text(f"title\n{content}", skip_rows=1, **options)[0] == [[9], [9], [5], [6]]
    assert read_text(content, fill_missing=9, skip_empty_rows=True, header=False)[0] == [[5], [6]]
    assert read_text("\nage\n5\n6\n", **options | {"header": None})[0] == [[5], [6]]


def test_accounting_dash_is_not_filled(read_text):
    content = "id,cost,age\np1, 12 ,-\np2, -   ,61\n"
    with pytest.raises(InvalidInputError, match=r"line 3.*accounting"):
        read_text(content, fill_missing=9)
    assert read_text(content, fill_missing={"cost": 0, "age": 9})[0] == [[12, 9], [0, 61]]


@pytest.mark.parametrize(
    ("note", "options"),
    [
        ("seen 2 times\nrate 70 bpm\nback in 3 days", {}),
        ("1; 2\n3; 4\n5; 6", {}),
        ("word " * 30_000, {}),
        (
            'said "no, thanks" twice',
            {"doublequote": False, "escapechar": "\\", "quoting": csv.QUOTE_NONNUMERIC},
        ),
        ('C:\\notes\\", and "more"', {}),
    ],
    ids=["lines", "semicolons", "long", "backslash_escape", "backslash"],
)
def test_free_text_in_an_unused_column(tmp_path, note, options):
    frame = pd.DataFrame(ROWS, ["p1", "p2", "p3"], ["age", "sbp", "note"]).assign(note=note)
    frame.to_csv(tmp_path / "a.csv", **options)
    rows, matrix = test_text.read_matrix(tmp_path / "a.csv", **USED)
    assert (rows, matrix.row_ids) == (ROWS, ["p1", "p2", "p3"])


@pytest.mark.parametrize(
    "content", ["a;b\n22,5;0.875\n31,2;1.125\n", "a;b\n22,5;-0.875\n31,2;1.125\n", "a\tb\n1,234.5\t0,875\n"]
)
def test_leading_zero_is_no_group_of_thousands(read_text, content):
    with pytest.raises(InvalidInputError, match=r"line 2.*875' is not a number"):
        read_text(content, fractional_bits=3)


def test_fraction_beyond_float64_is_not_a_whole_number(read_text):
    with pytest.raises(InvalidInputError, match="not a whole number"):
        read_text("a\n1.00000000000000000001\n")
    assert read_text("a\n1.000000000000000000e+00\n")[0] == [[1]]


def test_dot_among_hundreds_is_a_decimal_mark_between_commas(read_text):
    assert read_text("id,spo2\np1,100\np2,41.199\n", fractional_bits=0)[0] == [[100], [41]]


@pytest.mark.parametrize(
    ("notes", "options"),
    [(['a\\"b'] * 2, {"sep": ";", "decimal": ","}), (["ok", "seen 3, 4, 5\nthen 1, 2, 3"], {})],
    ids=["backslash_before_a_doubled_quote", "lines_of_numbers"],
)
def test_quoted_note_in_a_narrow_table(read_text, notes, options):
    content = pd.DataFrame({"id": [14, 7], "bmi": [27.5, 25.5], "note": notes}).to_csv(index=False, **options)
    assert read_text(content, ignore_columns=["note"], fractional_bits=1)[0] == [[55], [51]]


def test_empty_last_column_after_a_space_is_not_part_of_a_name(read_text):
    content = pd.DataFrame({"age": [54, 61], "ldl": np.nan}).to_csv(sep=" ", index=False)
    with pytest.raises(InvalidInputError, match="delimiter=' '"):
        read_text(content, fill_missing=9)
    assert read_text(content, fill_missing=9, delimiter=" ")[0] == [[54, 9], [61, 9]]
    assert read_text(content, delimiter=",")[0] == read_text("heart rate\n54\n61\n")[0] == [[54], [61]]


@pytest.mark.parametrize("empty_name", ["age", "sbp", "bmi"])
def test_spaces_around_an_empty_cell_of_pandas_are_not_merged(read_text, empty_name):
    frame = pd.DataFrame(ROWS, ["p1", "p2", "p3"], ["age", "sbp", "bmi"], float)
    with pytest.raises(InvalidInputError, match="row_names=False"):
        read_text(frame.assign(**{empty_name: np.nan}).to_csv(sep=" "), "a.txt", fill_missing=9)
    assert read_text(frame.to_csv(sep=" "), "a.txt")[0] == ROWS
    assert read_text(" id age\np10  54\n p2  61\n", "a.txt")[0] == [[54], [61]]
    assert read_text(" id age\np10  54\np20  61\n", "a.txt", row_names=False)[0] == [[54], [61]]


@pytest.mark.parametrize("row_count", [2, 250])
@pytest.mark.parametrize("header", ["250,401,428", '"250","401"', "0,1,2,3,4,5,6,7"])
def test_repeated_numeric_header_is_refused(read_text, header, row_count):
    chunk = f"{header}\n" + ("1," * header.count(",") + "0\n") * row_count
    with pytest.raises(InvalidInputError, match=f"line {row_count + 2}: the line repeats the header"):
        read_text(chunk * 3, header=True)
    assert len(read_text(chunk * 2, header=True, row_count=2 * row_count + 1)[0]) == 2 * row_count + 1


@pytest.mark.parametrize(
    "content",
    [
        "0,1,2\n1,0,0\n0,1,2\n",
        "0,1,2,3,4,5\n0,1,2,3,4,5\n6,7,8,9,10,11\n",
    ],
    ids=["short_names", "arange"],
)
def test_row_may_equal_a_numeric_header(tmp_path, content):
    (tmp_path / "a.csv").write_text(content)
    assert read_matrix(tmp_path / "a.csv", header=True)[0] == pd.read_csv(tmp_path / "a.csv").values.tolist()
