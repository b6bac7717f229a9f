import pytest

from privmm.client.formats import open_source
from privmm.client.formats.values import FloatConverter
from privmm.client.scoring.factors import read_values


@pytest.mark.parametrize(
    ("text", "is_exact"),
    [
        ("3", True),
        ("-2.75", True),
        ("1799400000.0", True),
        ("1.250000000000000000e+02", True),
        ("0.1", False),
        ("1799400000.123", False),
        ("1799400000.00000001", False),
        ("0.10000000149011612", False),
    ],
)
def test_text_that_float64_cannot_hold_has_a_rounding_error(tmp_path, text, is_exact):
    (tmp_path / "cohort.csv").write_text(f"patient_id,value\np0,0.5\np1,{text}\n")
    with open_source(tmp_path / "cohort.csv", converter=FloatConverter()) as source:
        assert read_values(source).ravel().tolist() == [0.5, float(text)]
    assert (source.max_rounding_error == 0) == is_exact
