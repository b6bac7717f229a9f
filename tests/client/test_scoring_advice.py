"""Each piece of advice in an error about scores works when it is followed."""

import re

import numpy as np
import pandas as pd
import pytest

from privmm import InvalidInputError
from tests.client.exact_scores import assert_within_default_tolerance, convert_to_fractions

GENERATOR = np.random.default_rng(0)
FEATURES, WEIGHTS = GENERATOR.normal(size=(60, 30)), GENERATOR.normal(size=(30, 2))
COUNTS = GENERATOR.integers(0, 100, (60, 30))


@pytest.fixture(autouse=True)
def finish_jobs(harness):
    harness.finishes_jobs = True


def get_refusal(client, *inputs, **options):
    with pytest.raises(InvalidInputError) as refusal:
        client.multiply(*inputs, **options)
    return str(refusal.value)


def parse_bits(message):
    """Return the keywords of `multiply` that the message advises."""
    options = {name: int(bits) for name, bits in re.findall(r"(precision_bits)=(\d+)", message)}
    for side, text in re.findall(r"([ab]) needs (fractional_bits[^(]*)", message):
        prefix = "features" if side == "a" else "weights"
        options |= {f"{prefix}_{name}": int(bits) for name, bits in re.findall(r"(\w+)=(\d+)", text)}
    return options


@pytest.mark.parametrize("max_sample_entry_count", [1 << 24, 1000], ids=["all_rows", "sample"])
@pytest.mark.parametrize("tolerance", [None, 1e-5])
@pytest.mark.parametrize(
    ("features", "options"),
    [
        (FEATURES, {"precision_bits": 8}),
        (COUNTS, {"precision_bits": 8, "features_value_bits": 8}),
        (FEATURES, {"features_fractional_bits": 4, "weights_fractional_bits": 6}),
        (COUNTS, {"weights_fractional_bits": 6, "weights_value_bits": 10}),
        (COUNTS, {"weights_fractional_bits": 0}),
    ],
)
def test_named_bits_and_named_tolerance_suffice(
    client, monkeypatch, features, options, tolerance, max_sample_entry_count
):
    monkeypatch.setattr("privmm.protocol.api.MAX_SAMPLE_ENTRY_COUNT", max_sample_entry_count)
    options = options | {"as_float": True, "tolerance": tolerance}
    message = get_refusal(client, features, WEIGHTS, **options)
    named_tolerance = float(re.search(r"tolerance=([\d.e+-]*\d)", message)[1])
    scores = client.multiply(features, WEIGHTS, **options | {"tolerance": named_tolerance})
    assert np.abs(scores - features @ WEIGHTS).max() <= named_tolerance
    if not (bits := parse_bits(message)):
        assert (tolerance, "features_value_bits" in options) == (1e-5, True)  # It would take over 31 bits.
        return
    scores = client.multiply(features, WEIGHTS, **options | bits)
    exact_scores = convert_to_fractions(1.0 * features) @ convert_to_fractions(WEIGHTS)
    assert assert_within_default_tolerance(scores, exact_scores) <= (tolerance or np.inf)


@pytest.mark.parametrize(
    "options", [{}, {"features_fractional_bits": 24, "fractional_bits": 24}], ids=["scaled", "fixed"]
)
def test_no_bits_are_advised_if_none_suffice(client, options):
    message = get_refusal(client, FEATURES, WEIGHTS, as_float=True, tolerance=1e-13, **options)
    assert parse_bits(message) == {} and "accept the error with tolerance=" in message


@pytest.mark.parametrize(
    ("options", "fix"),
    [
        ({}, {"as_float": True}),
        ({"as_float": True, "fractional_bits": 20}, {"features_fractional_bits": 14}),
        (
            {"as_float": True, "features_value_bits": 24},
            {"features_fractional_bits": 14, "fractional_bits": 20},
        ),
    ],
)
def test_as_float_is_advised_only_if_it_is_missing(client, tmp_path, options, fix):
    weights = np.rint(100 * WEIGHTS)
    summary = client.run_batch({"a": FEATURES}, {"b": weights}, tmp_path / "out", **options)
    for message in (get_refusal(client, FEATURES, weights, **options), *summary.failures.values()):
        assert "Set fractional_bits" in message and ("as_float" in message) == ("as_float" not in options)
    np.testing.assert_allclose(
        client.multiply(FEATURES, weights, **options | fix), FEATURES @ weights, atol=0.1
    )


@pytest.mark.parametrize(
    ("features", "weights", "options"),
    [
        ([[2**62, 2**62]], [[4], [4]], {}),
        ([[2**50, 2**50]], [[2**15], [2**15]], {"fractional_bits": 2}),
        (np.full((1, 64), 2**60), np.full((64, 1), 0.9), {"as_float": True, "features_value_bits": 62}),
    ],
)
def test_overflow_advises_no_bits_that_cannot_be_dropped(client, features, weights, options):
    message = get_refusal(client, features, weights, **options)
    assert "lower" not in message and "scale the inputs down" in message
    features = np.array(features) >> int(re.search(r"Drop (\d+) bit", message)[1])
    assert client.multiply(features, weights, **options).item() > 0


def test_intercept_names_the_value_bits_that_hold_it(client):
    inputs = pd.DataFrame({"x": [0.25]}), pd.Series({"x": 4, "bias": 1})
    options = {"as_float": True, "intercept": "bias", "features_fractional_bits": 7}
    message = get_refusal(client, *inputs, features_value_bits=8, **options)
    value_bits = int(re.search(r"value_bits=(\d+)", message)[1])
    assert client.multiply(*inputs, features_value_bits=value_bits, **options).item() == 2
