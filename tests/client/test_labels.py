import csv

import numpy as np
import pandas as pd
import pytest

from privmm import InvalidInputError
from privmm.client import pairing
from privmm.metadata.records import MatrixRecord
from tests.api.harness import wait_until

FEATURES = pd.DataFrame({"a": [1, 0, 0], "b": [2, 1, 0]}, index=pd.Index(["007", "7", "655"], name="patient"))
WEIGHTS = pd.DataFrame({"risk": [10, 100]}, index=["b", "a"])


@pytest.fixture(autouse=True)
def finish_jobs(harness):
    harness.finishes_jobs = True


def test_weights_are_aligned_by_name_with_one_hidden_copy(harness, client):
    assert client.multiply(FEATURES, WEIGHTS)[0, 0] == 120
    a, swapped, b = client.upload(FEATURES), client.upload(FEATURES[["b", "a"]]), client.upload(WEIGHTS)
    jobs = [*client.submit_grid([a, swapped, a], [b]), harness.connect().submit(a, b, job_id="j")]
    assert client.submit(a, b, job_id="j") == jobs[-1]
    assert [job.result()[0, 0] for job in jobs] == [120] * 4
    assert {job.info.b_name for job in jobs} == {b.name}
    assert client.list_matrices() == [a, swapped, b]
    assert sum(record.source_id == b.id for record in harness.get_records(MatrixRecord).values()) == 1


def test_large_weights_are_reordered_in_column_ranges(client, monkeypatch):
    monkeypatch.setattr(pairing, "MAX_BLOCK_BYTES", 50 * 8 * 7)
    generator, names = np.random.default_rng(0), [f"f{index}" for index in range(50)]
    features = pd.DataFrame(generator.integers(-99, 99, (3, 50)), columns=names)
    weights = pd.DataFrame(generator.integers(-99, 99, (50, 30)), index=generator.permutation(names))
    np.testing.assert_array_equal(client.multiply(features, weights), features @ weights)


def test_server_refuses_disagreeing_labels(harness, client):
    a, b = client.upload(FEATURES), client.upload(WEIGHTS)
    for match_by_position in (False, True):
        request = {"jobs": [{"a": a.id, "b": b.id, "match_by_position": match_by_position}]}
        status, body = harness.send_request("POST", "/v1/jobs", request)
        assert status == 400 and b"row IDs" in body


@pytest.mark.parametrize(
    ("columns", "index", "message"), [("ab", "ax", "'b'.*'x'"), ("ab", "aa", "'a'"), ("aa", "aa", "'a'")]
)
def test_missing_or_duplicate_names_are_refused_by_name(client, columns, index, message):
    with pytest.raises(InvalidInputError, match=message):
        client.multiply(pd.DataFrame([[1, 2]], columns=list(columns)), WEIGHTS.set_axis(list(index)))
    assert client.list_matrices() == []


def test_labels_outlive_the_inputs_until_the_job_is_deleted(harness, client, tmp_path):
    a, b = client.upload(FEATURES), client.upload(WEIGHTS)
    client.submit(a, b, job_id="j").result()
    client.delete(a)
    client.delete(b)
    wait_until(lambda: not any(record.chunks for record in harness.get_records(MatrixRecord).values()))
    job = harness.connect().get_job("j")
    job.save(tmp_path / "scores.csv")
    with (tmp_path / "scores.csv").open() as file:
        assert list(csv.reader(file)) == [["patient", "risk"], ["007", "120"], ["7", "10"], ["655", "0"]]
    client.delete(job)
    wait_until(lambda: not harness.get_records(MatrixRecord))


@pytest.mark.parametrize("header", ["", "nr,score\n"])
def test_unrecognized_numeric_ids_of_weights_are_not_matched_by_position(harness, client, tmp_path, header):
    harness.finishes_jobs = True
    features = client.upload(pd.DataFrame({"101": [1], "205": [2]}))
    path = tmp_path / "weights.csv"
    path.write_text(f"{header}205,10\n101,100\n")
    with pytest.raises(InvalidInputError, match="id_column"):
        client.submit(features, client.upload(path, header=bool(header)))
    assert client.submit(
        features, client.upload(path, header=bool(header), id_column=0)
    ).result().tolist() == [[120]]
    assert client.submit(
        features, client.upload(path, header=bool(header), id_column=False)
    ).result().tolist() == [[407, 210]]
