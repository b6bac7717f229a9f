"""Numbers never prove a header or a row ID, whatever they look like."""

import numpy as np
import pytest

from privmm.errors import InvalidInputError
from tests.formats import test_text

read_text = test_text.read_text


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


def test_year_above_a_single_column_needs_header(read_text):
    with pytest.raises(InvalidInputError, match=r"line 1.*header=True.*header=False"):
        read_text("2019\n500\n600\n")
    assert read_text("2019\n500\n600\n", header=True)[0] == [[500], [600]]
    assert read_text("2019\n500\n600\n", header=False)[0] == [[2019], [500], [600]]
    assert read_text("glucose\n2019\n500\n")[0] == [[2019], [500]]


@pytest.mark.parametrize("bounds", [(0, 3), (0, 100), (-(2**15), 2**15), (10**5, 10**6)], ids=str)
def test_random_values_are_not_taken_for_ids(read_text, bounds):
    generator = np.random.default_rng(5)
    for row_count in range(1, 40):
        rows = generator.integers(*bounds, (row_count, 4)).tolist()
        assert read_text("a,b,c,d\n" + "\n".join(",".join(map(str, row)) for row in rows))[0] == rows
