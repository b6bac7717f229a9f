import csv
import gzip
from fractions import Fraction

import numpy as np
import pytest

from privmm.client.formats.text import reader
from privmm.errors import InvalidInputError
from tests.formats.reading import read_matrix


@pytest.fixture(params=["one_segment", "many_segments"])
def read_text(request, tmp_path, monkeypatch):
    if request.param == "many_segments":
        monkeypatch.setattr(reader, "_SEGMENT_LENGTH", 12)

    def read(content, name="a.csv", **options):
        data = content if isinstance(content, bytes) else content.encode()
        (tmp_path / name).write_bytes(gzip.compress(data) if name.endswith(".gz") else data)
        return read_matrix(tmp_path / name, **options)

    return read


@pytest.mark.parametrize(
    "content",
    [
        "id,a,b\n007,1.5,2\n7,-3,4000\n655,5,6",
        "who,a,b\n007,1.5,2\n7,-3,4e3\n655,+5,6.\n",
        ",a,b\n007,1.5,2\n7,-3,4000\n655,5,6\n",
        ",id,a,b\n0,007,1.5,2\n1,7,-3,4000\n2,655,5,6\n",
        '"","a","b"\n"007",1.5,2\n"7",-3,4e+03\n"655",5,6\n',
        '"a" "b"\n"007" 1.5 2\n"7" -3 4000\n"655" 5 6\n',
        "\ufeffid,a,b\r\n007,1.5,2\r\n\r\n7,-3,4000\r\n655,5,6\r\n,,\r\n,,\r\n",
        "id;a;b;\r007;1,5;2;\r7;\u22123;4.000;\r655;5;6;\r",
        "sep=|\nid|a|b\n007|1.5|2\n7|-3|4000\n655|5|6\n",
        'Cohort report,,\n,,\nid,a,b\n007,1.5,2\n,,\n7,-3,"4,000.00"\n655,5,6\n',
        '# Exported, unchanged\nid, a, b\n007, 1.5, "2"\n7, -3, 4000\n655, 5 , 6\n',
        "a,b,Patient ID\n1.5,2,007\n-3,4000,7\n5,6,655\n",
    ],
)
def test_equivalent_forms_of_a_labelled_table(read_text, content):
    rows, matrix = read_text(content, fractional_bits=1)
    assert rows == [[3, 4], [-6, 8000], [10, 12]]
    assert (matrix.row_ids, matrix.column_names) == (["007", "7", "655"], ["a", "b"])


@pytest.mark.parametrize(
    ("content", "options", "expected"),
    [
        ("1,2\n3,4\n\n", {}, ([[1, 2], [3, 4]], None, None)),
        ("1,2,\n3,4,\n", {}, ([[1, 2], [3, 4]], None, None)),
        ("0,1,2\n3,4,5\n", {"header": False}, ([[0, 1, 2], [3, 4, 5]], None, None)),
        ("1.0e+00 2.0e+00\n", {}, ([[1, 2]], None, None)),
        ("# a,b\n1,2\n", {}, ([[1, 2]], None, ["a", "b"])),
        ("a,Na,b\nTRUE,False,2\n", {}, ([[1, 0, 2]], None, ["a", "Na", "b"])),
        ("# a b\n1 2\n", {}, ([[1, 2]], None, ["a", "b"])),
        ("# export\n1 2\n", {}, ([[1, 2]], None, None)),
        ('"7","3"\n1,2\n', {}, ([[1, 2]], None, ["7", "3"])),
        ('"1,000","2,000"\n"3,000",4\n', {"thousands": ","}, ([[1000, 2000], [3000, 4]], None, None)),
        ("x\nage\t5\nbmi\t6\n", {}, ([[5], [6]], ["age", "bmi"], ["x"])),
        ("p1,1,2\n", {}, ([[1, 2]], ["p1"], None)),
        ("a,b\n\n1,2\n", {}, ([[1, 2]], None, ["a", "b"])),
        ("w\n1\n2\n", {}, ([[1], [2]], None, ["w"])),
        ("0.0,1.0\n2,3\n", {}, ([[0, 1], [2, 3]], None, None)),
        ("0\n5\n", {"header": True}, ([[5]], None, ["0"])),
        ("a,b\n1,2\n,\n3,4\n,\n,\n", {"skip_empty_rows": True}, ([[1, 2], [3, 4]], None, ["a", "b"])),
        ("5", {}, ([[5]], None, None)),
        ("a,b\n", {}, ([], None, ["a", "b"])),
        ("007,1\n7,2\n", {}, ([[1], [2]], ["007", "7"], None)),
        ("p1,1\np2,2\n", {}, ([[1], [2]], ["p1", "p2"], None)),
        (",0,1\n0,5,6\n", {}, ([[5, 6]], ["0"], ["0", "1"])),
        ("id,2020\nNA,5\n", {"raw_values": True}, ([[5]], ["NA"], ["2020"])),
        ('id,"a\nb"\n"x,\n""y""",5\n5" z,6\n', {}, ([[5], [6]], ['x,\n"y"', '5" z'], ["a\nb"])),
        ("id,a\n1,2\n", {"id_column": False}, ([[1, 2]], None, ["id", "a"])),
        ("1,2\n3,4\n", {"id_column": 1}, ([[1], [3]], ["2", "4"], None)),
        ("a,100\nb,10\n", {"header": False}, ([[100], [10]], ["a", "b"], None)),
        ("0,1,2\n5,6,7\n", {"header": True}, ([[5, 6, 7]], None, ["0", "1", "2"])),
        ("x,y\n1,2\n", {"skip_rows": 1}, ([[1, 2]], None, None)),
        ("1;1.234\n", {"thousands": "."}, ([[1, 1234]], None, None)),
        ("1\t2\n", {"name": "a.tsv.gz"}, ([[1, 2]], None, None)),
        ("é\tb\n1\t2\n".encode("utf-16"), {"encoding": "utf-16"}, ([[1, 2]], None, ["é", "b"])),
    ],
)
def test_layouts(read_text, content, options, expected):
    rows, matrix = read_text(content, **options)
    assert (rows, matrix.row_ids, matrix.column_names) == expected


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("id,a,b\nx,1,2\ny,,3\n", "row 'y' on line 3, column 'a': missing"),
        ("a,b\n1,2\n3\n", "line 3, column 'b': missing"),
        ("a,b\n1,2\n,\n3,4\n", "line 3, column 'a': missing"),
        ("a,b\n1,2\n,\n", "line 3, column 'a': missing.*skip_empty_rows"),
        ("1;2;3\r\n;;\r\n;;", "line 2, column 0.*missing.*skip_empty_rows"),
        ("0\n5\n", "line 1.*'0'.*header="),
        ("0,1\n2,3\n", "line 1.*'0'.*header="),
        ("0,1,2\n3,9,9\n", "line 1.*'0'.*header="),
        ("w\n1\n\n2\n", "line 3, column 'w': missing"),
        ('w\n1\n""\n', "line 3, column 'w': missing"),
        ("1,nan\n", "line 1, column 1.*missing"),
        ("NA,2\n3,4\n", "line 1, column 0.*missing"),
        (",2\n3,4\n", "line 1.*header="),
        ("1,abc\n3,4\n", "line 1.*'abc'.*header="),
        ("w\nabc\n1\n", "line 2.*'abc' is not a number"),
        (",w\np1,abc\np2,1\n", "line 2.*'abc' is not a number"),
        ("region,2020\nnorth,4\n", "line 1.*'region'.*header="),
        ("0,1,2\n5,6,7\n", "line 1.*'0'.*header="),
        ("Report\n69;6\n7;4\n", "skip_rows"),
        ("Cohort report\n\nid 2019\np1 2\n", "skip_rows"),
        ("Cohort report\n\n69;6\n7;4\n", "skip_rows"),
        ("Cohort report\n\nwho,2019\nnorth,84\n", "skip_rows"),
        ("Cohort report\n\n34 88 7\n", "skip_rows"),
        ("p1,1\np2,1,2\np3,4,5\n", "line 2 has 3 fields"),
        ("a,b\n1,2\nx,3\n", "line 3.*'x'.*id_column=0"),
        ("a,b\n" + "1,2\n" * 300 + "007,3\n", "line 302.*'007'.*id_column=0"),
        ("a,b\n12%,2\n", "'12%' is not a number"),
        ("a,b\n1,0x10\n", "'0x10' is not a number"),
        ("a;b\n1;1.234\n", "line 2.*'1.234'.*decimal="),
        ('a,b\n1,"1,234"\n', "line 2.*'1,234'.*thousands="),
        ("a;b\n1,0;2.5\n", "'2.5' is not a number"),
        ("a,b\n1,2\n3,4,5\n", "line 3 has 3 fields"),
        ("a,b,\n" + "1,2,\n" * 300 + "1,2,3\n", "line 302.*no name"),
        ('a,b\n1,2\n3,"4\n', "line 3.*quotes"),
        ("id,a\nx,1\ny,2\nTotal,3\n", "'Total'"),
        ("a\n1.5\n", "line 2.*fractional_bits"),
        ("a\n9223372036854775808\n", "value_bits=64"),
        ("a\n9007199254740992.5\n", "not a whole number"),
        ("a\n1e999999999\n", "not finite"),
        ("é,b\n1,2\n".encode("cp1252"), "encoding"),
        ("", "no table"),
    ],
)
def test_invalid_or_ambiguous_text_is_refused(read_text, content, message):
    with pytest.raises(InvalidInputError, match=message):
        read_text(content)


@pytest.mark.parametrize("header", ["", "nr,dose\n"])
@pytest.mark.parametrize(
    "ids", [range(1, 6), [3, 8, 9, 20, 21, 50, 77, 90], [482113, 100457, 993001, 250250, 731999]], ids=str
)
def test_numeric_ids_without_a_known_name_need_id_column(read_text, header, ids):
    content = header + "".join(f"{row_id},{row_id % 3}\n" for row_id in ids)
    with pytest.raises(InvalidInputError, match=r"id_column=0.*id_column=False"):
        read_text(content)
    assert read_text(content, id_column=0)[1].row_ids == list(map(str, ids))
    assert read_text(content, id_column=False)[0] == [[row_id, row_id % 3] for row_id in ids]


@pytest.mark.parametrize(
    "content",
    [
        "2020,2021\n1,2\n3,4\n",
        "2020,2021\n5000,300\n1200,800\n",
        "2019;2020;2021\n0,5;1,5;2,5\n",
        "2021,2019\n1,2\n",
        "2021,2019\n100,250\n300,40\n",
        "1990,2000,2010\n1500,2300,900\n300,40,1200\n",
        "250,401,428\n1,0,0\n0,1,0\n",
        "250,401,428\n51,85,4\n",
        "250.00,401.9\n1,0\n0,1\n",
        "400\t410\t420\n0.25\t0.5\t0.75\n",
        "7157 1956 672\n3 0 1\n",
        "1,2,3,4,5\n0,2,1,0,0\n",
        "2,3,5,7,11,13,17,19\n0,2,1,0,0,1,1,0\n",
        "icd10,250,401\np1,1,0\n",
        "202601|202602\n7|1\n",
    ],
)
def test_first_row_of_years_or_codes_needs_header(read_text, content):
    with pytest.raises(InvalidInputError, match=r"line 1.*header=True.*header=False"):
        read_text(content)
    options = {"fractional_bits": 4, "delimiter": next(mark for mark in ";\t| ," if mark in content)}
    options["id_column"] = 0 if "p1" in content else None
    line_count = content.count("\n")
    assert len(read_text(content, header=True, **options)[0]) == line_count - 1
    assert len(read_text(content, header=False, **options)[0]) == line_count


def test_years_below_a_header_need_header(read_text):
    with pytest.raises(InvalidInputError, match=r"line 2.*header=True and skip_rows=1"):
        read_text("cost,dose\n2019,2021\n540,200\n")


def test_year_above_a_single_column_needs_header(read_text):
    with pytest.raises(InvalidInputError, match=r"line 1.*header=True.*header=False"):
        read_text("2019\n500\n600\n")
    assert read_text("2019\n500\n600\n", header=True)[0] == [[500], [600]]
    assert read_text("2019\n500\n600\n", header=False)[0] == [[2019], [500], [600]]
    assert read_text("glucose\n2019\n500\n")[0] == [[2019], [500]]


@pytest.mark.parametrize(
    ("content", "line_number"),
    [
        ("age,visits\n101,102\n54,2\n", 2),
        ("age,visits\n2020,2021\n54,2\n", 2),
        ("a,b,c,d,e\n1,2,3,4,5\n54,2,0,0,0\n", 2),
        ("id,age,visits\ncode,101,102\np1,54,2\n", 2),
        ("Cohort\n\nage,visits\n101,102\n54,2\n", 4),
        ("age,visits\n30525,8867\n54,2\n", 2),
    ],
)
def test_second_header_row_is_not_a_patient(read_text, content, line_number):
    with pytest.raises(InvalidInputError, match=rf"line {line_number}.*skip_rows={line_number - 1}"):
        read_text(content)
    assert [row[:2] for row in read_text(content, header=True, skip_rows=line_number - 1)[0]] == [[54, 2]]
    assert len(read_text(content, header=True)[0]) == 2


@pytest.mark.parametrize(
    ("content", "options", "expected"),
    [
        ("0,5\n1,5\n2,5\n", {}, [0.5, 1.5, 2.5]),
        ("1,25\n-2,75\n", {}, [1.25, -2.75]),
        ("3,1\n-0,3\n", {}, [3.1, -0.3]),
        ("3,1\n1,05\n", {}, [3.1, 1.05]),
        ("# Risk model\n0,5\n1,5\n", {}, [0.5, 1.5]),
        ("0,5\r\n1,5\r\n\r\n", {"header": False}, [0.5, 1.5]),
        ("1,3\n2,7\n", {"fractional_bits": 20}, [1.3, 2.7]),
        ("12,125\n", {"fractional_bits": 20}, [12.125]),
        ("1,0\n2,0\n", {"fractional_bits": 20}, [1, 2]),
        ("1,3\n2,7\n", {"expects_decimals": True}, [1.3, 2.7]),
    ],
)
def test_column_of_decimal_commas_is_not_two_columns(read_text, content, options, expected):
    with pytest.raises(InvalidInputError, match="decimal=',' or delimiter=','"):
        read_text(content, **options)
    rows, _ = read_text(content, **options | {"decimal": ",", "fractional_bits": 20})
    assert [value / 2**20 for [value] in rows] == pytest.approx(expected, abs=1e-6)
    assert read_text(content, **options, delimiter=",")[1].column_count == 2


@pytest.mark.parametrize(
    "rows",
    [
        [[1, 2], [3, 4]],
        [[5, 6], [7, 8]],
        [[1, 0], [0, 1]],
        [[3, 5]],
        [[1, 2, 3], [0, 1, 0]],
        [[100, 200], [30, 40]],
        [[1000], [1]],
        [[1980], [1975]],
        [[1980, 2019], [1975, 2021]],
        [[1, 2, 3, 4, 5], [6, 7, 8, 9, 10]],
        [[100, 101], [102, 103]],
    ],
    ids=str,
)
def test_plain_matrix_needs_no_option(read_text, rows):
    assert read_text("".join(",".join(map(str, row)) + "\n" for row in rows))[0] == rows


@pytest.mark.parametrize(
    ("content", "advice", "options", "expected_names"),
    [
        ("Cohort,,\n,,\n54,2,7\n", "skip_rows=2 for a title", {"skip_rows": 2}, None),
        ("v,v,w\n7,1,4\n54,2,7\n", "skip_rows=1 .* header=True", {"skip_rows": 1, "header": True}, "714"),
        ("v,v,w\n54,2,7\n", "only header=True", {"header": True}, "vvw"),
    ],
)
def test_advice_on_repeated_names_gives_the_table(read_text, content, advice, options, expected_names):
    with pytest.raises(InvalidInputError, match=advice):
        read_text(content)
    rows, matrix = read_text(content, **options)
    assert (rows, matrix.column_names) == ([[54, 2, 7]], expected_names and list(expected_names))


@pytest.mark.parametrize("delimiter", " \t")
def test_plink_raw_holds_genotypes_by_individual(read_text, delimiter):
    content = "FID IID PAT MAT SEX PHENOTYPE rs1_A rs2_G\nF1 007 0 0 1 -9 0 2\nF1 7 007 0 NA NA 1 NA\n"
    rows, matrix = read_text(content.replace(" ", delimiter), "a.raw", fill_missing=0)
    assert (rows, matrix.row_ids, matrix.column_names) == ([[0, 2], [1, 0]], ["007", "7"], ["rs1_A", "rs2_G"])
    options = {"ignore_columns": ["FID", "PAT", "MAT", "PHENOTYPE"], "fill_missing": 0}
    assert read_text(content, "a.raw.gz", **options)[0] == [[1, 0, 2], [0, 1, 0]]


@pytest.mark.parametrize("bounds", [(0, 3), (0, 100), (-(2**15), 2**15), (10**5, 10**6)], ids=str)
def test_random_values_are_not_taken_for_ids(read_text, bounds):
    generator = np.random.default_rng(5)
    for row_count in range(1, 40):
        rows = generator.integers(*bounds, (row_count, 4)).tolist()
        assert read_text("a,b,c,d\n" + "\n".join(",".join(map(str, row)) for row in rows))[0] == rows


@pytest.mark.parametrize("fractional_bits", [0, 1, 14, 40])
def test_decimals_round_as_exact_fractions(read_text, fractional_bits):
    generator = np.random.default_rng(3)
    cells = ["0.5", "1.5", "-2.5", "0.5000000000000000000001", "1.4999999999999999999999", "1e-500"]
    cells += [str(sign * (2 ** (62 - fractional_bits) + 1)) for sign in (1, -1)]
    cells += [f"{generator.integers(-(10**6), 10**6)}.{generator.integers(10**17)}" for _ in range(300)]
    rows, matrix = read_text("\n".join(cells), fractional_bits=fractional_bits)
    assert rows == [[round(Fraction(cell) * 2**fractional_bits)] for cell in cells]
    assert 0 < matrix.max_rounding_error <= 2.0 ** -(fractional_bits + 1)


@pytest.mark.parametrize("quoting", [csv.QUOTE_MINIMAL, csv.QUOTE_NONNUMERIC, csv.QUOTE_ALL])
@pytest.mark.parametrize("delimiter", ",;\t")
def test_random_ids_across_segment_boundaries(tmp_path, monkeypatch, quoting, delimiter):
    monkeypatch.setattr(reader, "_SEGMENT_LENGTH", 100)
    generator = np.random.default_rng(4)
    values = generator.integers(-(2**63), 2**63, (600, 2)).tolist()
    ids = ["p" + "".join(generator.choice(list('ab01é,;" \n'), index % 3)) + "q" for index in range(600)]
    with (tmp_path / "a.csv").open("w", newline="", encoding="utf-8") as file:
        writer = csv.writer(file, delimiter=delimiter, quoting=quoting)
        writer.writerows(
            [["id", "a", "b"], *([row_id, *row] for row_id, row in zip(ids, values, strict=True))]
        )
    rows, matrix = read_matrix(tmp_path / "a.csv", 64)
    assert (rows, matrix.row_ids) == (values, ids)


def test_truncated_gzip_is_refused(tmp_path):
    (tmp_path / "a.csv.gz").write_bytes(gzip.compress(b"1,2\n" * 100_000)[:-10])
    with pytest.raises(InvalidInputError, match="Truncated"):
        read_matrix(tmp_path / "a.csv.gz")
