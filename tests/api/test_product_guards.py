"""The routes that must refuse what the Python client refuses, and the memory of a submission's checks."""

import asyncio
import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pandas as pd
import pytest

from privmm import InvalidInputError
from privmm.client.scoring.options import ScoringOptions
from privmm.client.temporary_inputs import explain_keywords, open_temporary_job
from privmm.coordinator.api import rounding
from privmm.protocol.api import MAX_LARGE_CHECK_COUNT
from tests.api.harness import wait_until

NAMED = "patient_id,age,visits\np1,54,2\n"
FROM_ZERO = "patient_id,0,1\np1,54,2\n"
DEFAULT_NAMES = pd.DataFrame([[54, 2]])


def submit_job(harness, **fields):
    return harness.send_request("POST", "/v1/jobs", {"jobs": [{"a": "a", "b": "b", **fields}]})[0]


@pytest.mark.parametrize(
    ("features", "weights", "statuses"),
    [
        (DEFAULT_NAMES, pd.Series({1: 25, 0: 5}), (400, 400)),
        (DEFAULT_NAMES, pd.Series({1: 25, 7: 5}), (400, 400)),
        (DEFAULT_NAMES, pd.Series({0: 5, 1: 25}), (200, 200)),
        (DEFAULT_NAMES, pd.Series({1: 5, 2: 25}), (400, 400)),
        (DEFAULT_NAMES, pd.Series({"age": 5, "visits": 25}), (400, 200)),
        (np.array([[54, 2]]), pd.Series({1: 5, 0: 25}), (200, 200)),
        (pd.DataFrame([["p1", 54, 2]]), pd.Series({2: 25, 7: 5}), (400, 400)),
        (pd.DataFrame([["p1", 54, 2]]), pd.Series({1: 5, 2: 25}), (200, 200)),
        (FROM_ZERO, ",concept,risk\n0,1,10\n1,0,1\n", (400, 400)),
        (DEFAULT_NAMES, ",concept,risk\n0,1,10\n1,0,1\n", (400, 400)),
        (np.array([[54, 2]]), ",concept,risk\n4,7,10\n9,3,1\n", (400, 400)),
        (NAMED, "risk\n5\n25\n", (400, 400)),
        (NAMED, "k,risk\n2,5\n1,25\n", (400, 400)),
        (NAMED, np.array([[5], [25]]), (200, 200)),
        (FROM_ZERO, "risk\n5\n25\n", (400, 400)),
        (FROM_ZERO, "k,risk\n1,5\n0,25\n", (400, 400)),
        (np.array([[54, 2]]), "concept,risk\n7,10\n3,1\n", (400, 400)),
        (np.array([[54, 2]]), ",concept,risk\n0,7,10\n1,3,1\n", (400, 400)),
        (np.array([[54, 2]]), "risk,cost\n-7,10\n3,1\n", (400, 400)),
        (DEFAULT_NAMES, ",risk,cost\n0,7,10\n1,3,1\n", (200, 200)),
        ("5.4e+01,2.0e+00\n", "feature,risk\nage,5\nvisits,25\n", (200, 200)),
    ],
)
def test_http_matches_by_position_only_where_the_client_does(
    harness, client, tmp_path, features, weights, statuses
):
    """`statuses` are those without and with match_by_position."""
    for name, source in (("a", features), ("b", weights)):
        if isinstance(source, str):
            (tmp_path / f"{name}.csv").write_text(source)
        client.upload(tmp_path / f"{name}.csv" if isinstance(source, str) else source, name=name)
    for match_by_position, expected_status in zip((False, True), statuses, strict=True):
        assert submit_job(harness, match_by_position=match_by_position) == expected_status
        try:
            job = client.submit("a", "b", match_by_position=match_by_position)
        except InvalidInputError:
            assert expected_status == 400
        else:
            assert (job.info.b_id == client.get_matrix("b").id) == (expected_status == 200)


def test_http_refuses_a_counter_from_one_for_default_names_with_a_gap(harness, client):
    client.upload(pd.DataFrame([["p1", 54, 0, 2]]), name="a", ignore_columns=[2])
    client.upload(pd.Series({1: 5, 2: 25}), name="b")
    assert [submit_job(harness, match_by_position=flag) for flag in (False, True)] == [400, 400]
    client.upload(pd.Series({1: 5, 2: 25}), name="b", overwrite=True, id_column=False)
    assert submit_job(harness) == 200


def test_scaled_product_is_not_served_as_npy(harness, client):
    harness.finishes_jobs = True
    inputs, scoring = ([[1.5], [0.1]], [[0.3]]), ScoringOptions(as_float=True)
    with open_temporary_job(client, *inputs, scoring, 60, explain_keywords) as (job, _):
        status, body = harness.send_request("GET", f"/v1/jobs/{job.id}/result.npy?wait_s=60")
    assert status == 400 and "its own scale" in json.loads(body)["error"]


def test_labels_need_a_quorum(harness, client):
    client.submit(client.upload(pd.DataFrame([[1]], ["p1"])), client.upload([[1]]), job_id="j")
    assert harness.send_request("GET", "/v1/jobs/j/labels")[0] == 200
    harness.nodes[0].store.has_quorum = False
    assert harness.send_request("GET", "/v1/jobs/j/labels")[0] == 503


def test_large_rounded_submissions_are_checked_a_few_at_a_time(harness, client, monkeypatch):
    """The checks are held until every request has arrived and a small one has passed them."""
    large = client.upload(np.full((600, 500), 0.1), name="a", fractional_bits=20, value_bits=24)
    weights = client.upload(np.ones((500, 1), np.int8), name="b")
    small = client.upload(np.full((1, 500), 0.1), fractional_bits=20, value_bits=24)
    read_sample, is_released, request_count, held_counts = rounding._read_sample, False, 6, [0]

    async def hold_sample(transfer, a, row_count):
        if a.id == large.id:
            held_counts.append(held_counts[-1] + 1)
            while not is_released:
                await asyncio.sleep(0.01)
            held_counts.append(held_counts[-1] - 1)
        return await read_sample(transfer, a, row_count)

    monkeypatch.setattr(rounding, "_read_sample", hold_sample)
    with ThreadPoolExecutor(request_count) as executor:
        try:
            statuses = executor.map(lambda _: submit_job(harness), range(request_count))
            wait_until(lambda: harness.nodes[0].paths.count("/v1/jobs") == request_count)
            wait_until(lambda: held_counts[-1] >= MAX_LARGE_CHECK_COUNT)
            client.submit(small, weights)
        finally:
            is_released = True
    assert list(statuses) == [200] * request_count and max(held_counts) == MAX_LARGE_CHECK_COUNT


def test_rounded_job_that_is_too_wide_for_its_check_is_refused(client, monkeypatch):
    monkeypatch.setattr(rounding, "MAX_SAMPLE_ENTRY_COUNT", 100)
    with pytest.raises(InvalidInputError, match=r"must be at most 100, but its shape is \(1, 25\)"):
        client.multiply([[1]], np.full((1, 25), 0.1), fractional_bits=20)
