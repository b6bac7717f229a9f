"""A submission's timeout covers the coordinator's checks, whose measured times are in journal/bugs/."""

import asyncio

import numpy as np
import pandas as pd
import pytest
from msgspec.structs import replace

from privmm import InvalidInputError
from privmm.client.core import _estimate_submit_time
from privmm.coordinator.api import label_checks
from privmm.protocol.api import estimate_scan_time


@pytest.mark.parametrize(
    ("weights", "features_shape", "model_time_s"),
    [([[0.3]], (20_000, 500), 0.036), (pd.DataFrame({"risk": [1]}, ["rs1"]), (10, 1_000_000), 0.8)],
    ids=["rounded", "labelled"],
)
def test_timeout_covers_each_one_column_model(client, weights, features_shape, model_time_s):
    a = replace(client.upload([[1]]), shape=features_shape)
    b = replace(client.upload(weights, fractional_bits=4), shape=(features_shape[1], 1))
    pairs = [(a, replace(b, id=str(index))) for index in range(1000)]
    assert _estimate_submit_time(pairs) > 3 * model_time_s * len(pairs)


def test_timeout_covers_the_scan_of_a_one_column_model():
    assert estimate_scan_time(200_000, 1000, 1) > 3 * 2.0


def test_multiply_refuses_an_oversized_product_before_any_upload(client, monkeypatch):
    monkeypatch.delattr("privmm.client.temporary_inputs.upload_source")
    with pytest.raises(InvalidInputError, match="a product of shape"):
        client.multiply(np.ones((300_000, 1), np.int8), np.ones((1, 300_000), np.int8))


@pytest.mark.parametrize("has_default_names", [False, True])
def test_row_ids_are_checked_only_if_needed_and_outside_the_event_loop(
    client, monkeypatch, has_default_names
):
    running_loops = []
    monkeypatch.setattr(
        label_checks,
        "_are_unsorted_positions",
        lambda labels: bool(labels and running_loops.append(asyncio._get_running_loop())),
    )
    features = pd.DataFrame([[1, 2]]) if has_default_names else [[1, 2]]
    weights = pd.DataFrame({"risk": [1, 2]}, ["rs1", "rs2"])
    client.submit(client.upload(features), client.upload(weights))
    assert running_loops == [None] * has_default_names
