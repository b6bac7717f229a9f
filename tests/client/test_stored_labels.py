"""A coordinator holds stored matrices to the input contract, whichever client or version uploaded them."""

import msgspec
import numpy as np
import pandas as pd
import pytest

from privmm import InvalidInputError
from privmm.chunks import labels
from privmm.client import upload

FEATURES = pd.DataFrame({"age": [54], "visits": [2]})
WEIGHTS = pd.Series({"age": 5, "visits": 25}, name="risk")
ARRAY = np.array([[5], [25]])


@pytest.fixture(autouse=True)
def finish_jobs(harness):
    harness.finishes_jobs = True


@pytest.fixture
def post_job(harness, client, tmp_path):
    def upload_source(source):
        if isinstance(source, str):
            (tmp_path / "a.csv").write_text(source)
            source = tmp_path / "a.csv"
        elif isinstance(source, dict):
            np.savez(tmp_path / "a.npz", **source)
            source = tmp_path / "a.npz"
        return client.upload(source).id

    def post(features, weights, **fields):
        job = {"a": upload_source(features), "b": upload_source(weights), **fields}
        status, body = harness.send_request("POST", "/v1/jobs", {"jobs": [job]})
        return status, body.decode()

    return post


def test_coordinator_refuses_ambiguous_axes_even_with_match_by_position(post_job):
    for features, weights, message in [
        ({"x": FEATURES.values, "itemid": [7, 3]}, ARRAY, "column_names"),
        (FEATURES.values, {"w": ARRAY, "itemid": [3, 7]}, "row_ids"),
        ("# age,visits\n54,2\n", ARRAY, "header"),
        (FEATURES, "risk\n5\n25\n", "id_column"),
        (FEATURES.values, "dx,risk\n7,5\n3,25\n", "id_column"),
        (FEATURES, "const,7\nage,5\nvisits,25\n", "header"),
        (pd.DataFrame(FEATURES.values), pd.Series({1: 25, 0: 5}), "aligns them by name"),
    ]:
        status, body = post_job(features, weights, match_by_position=True)
        assert status == 400 and message in body


def test_coordinator_needs_match_by_position_only_for_disjoint_labels(post_job):
    assert post_job("# age,visits\n54,2\n", WEIGHTS)[0] == post_job(FEATURES, ARRAY)[0] == 200
    assert post_job(FEATURES, WEIGHTS.rename(str.upper))[0] == 400
    assert post_job(FEATURES, WEIGHTS.rename(str.upper), match_by_position=True)[0] == 200


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_undeclared_axis_is_refused_only_where_it_is_written(client, tmp_path, suffix):
    np.savez(tmp_path / "a.npz", x=FEATURES.values, mrn=[907])
    np.savez(tmp_path / "b.npz", w=ARRAY, outcome=[428])
    for a, b, option_name in [
        (client.upload(tmp_path / "a.npz", column_names=False), client.upload(ARRAY), "row_ids"),
        (client.upload(FEATURES), client.upload(tmp_path / "b.npz", row_ids=False), "column_names"),
    ]:
        job = client.submit(a, b)
        job.save(tmp_path / "scores.npy")
        assert np.load(tmp_path / "scores.npy").tolist() == job.result().tolist() == [[320]]
        with pytest.raises(InvalidInputError, match=option_name):
            job.save(tmp_path / f"scores.{suffix}")
        with pytest.raises(InvalidInputError, match=option_name):
            job.get_labels()
        assert not (tmp_path / f"scores.{suffix}").exists()


@pytest.fixture
def upload_as_0_3_3(client, monkeypatch):
    """Store `source` with the label fields of version 0.3.3, which had no `refusals`."""

    def upload_source(source, **fields):
        async def write_labels(transport, matrix_id, labels):
            stored = {"format_version": 1, "row_ids": labels.row_ids, "column_names": labels.column_names}
            data = msgspec.msgpack.encode(stored | fields)
            return tuple(await transport.chunks.upload_bytes(matrix_id, data))

        with monkeypatch.context() as patch:
            patch.setattr(upload, "write_labels", write_labels)
            return client.upload(source)

    return upload_source


def test_earlier_table_without_labels_needs_match_by_position_beside_names(client, upload_as_0_3_3):
    features = upload_as_0_3_3(FEATURES.values, is_headerless=True, may_hide_header=False)
    weights = upload_as_0_3_3(ARRAY, may_hide_ids=True)
    assert client.submit(features, weights).result().tolist() == [[320]]
    for pair in ((features, client.upload(WEIGHTS)), (client.upload(FEATURES), weights)):
        with pytest.raises(InvalidInputError, match="match_by_position"):
            client.submit(*pair)
        assert client.submit(*pair, match_by_position=True).result().tolist() == [[320]]


def test_earlier_coordinates_are_matched_or_refused(client, upload_as_0_3_3):
    names, features = ("feature", ["visits", "age"], True), client.upload(FEATURES)
    weights = upload_as_0_3_3(WEIGHTS[::-1], row_coordinates=[names])
    assert client.submit(features, weights).result().tolist() == [[320]]
    for fields in ({"row_coordinates": [names, ("item", ["3", "7"], True)]}, {"has_id_like_column": True}):
        with pytest.raises(InvalidInputError, match=r"again with (row_ids|id_column)"):
            client.submit(features, upload_as_0_3_3(WEIGHTS[::-1], **fields), match_by_position=True)


def test_equal_names_do_not_skip_the_refusal_of_a_second_header(client, post_job, tmp_path):
    text = "measure,age,visits\nyear,2024,2025\np101,54,2\n"
    status, body = post_job(text, WEIGHTS)
    assert status == 400 and "second header" in body
    cohorts = [client.upload(FEATURES), client.upload(tmp_path / "a.csv")]
    with pytest.raises(InvalidInputError, match="second header"):
        client.submit_grid(cohorts, [client.upload(WEIGHTS[::-1])])


def test_earlier_row_ids_precede_a_default_index(client, upload_as_0_3_3):
    weights = upload_as_0_3_3(pd.Series({"1": 25, "0": 5}), has_default_index=True)
    assert client.submit(client.upload(pd.DataFrame(FEATURES.values)), weights).result().tolist() == [[320]]


@pytest.mark.parametrize(
    "options", [{}, {"missing_weights": "zero", "as_float": True}], ids=["plain", "aligned"]
)
def test_second_header_of_a_later_part_is_refused(client, tmp_path, options):
    (directory := tmp_path / "cohort").mkdir()
    (directory / "north.csv").write_text("id,age,visits\np101,54,2\n")
    (directory / "south.csv").write_text("id,age,visits\nyear,2024,2025\np201,61,0\n")
    with pytest.raises(InvalidInputError, match=r"south\.csv.*second header"):
        client.multiply(directory, WEIGHTS, **options)
    models = {f"m{index}": WEIGHTS + index for index in range(8)}
    failures = client.run_batch({"a": directory, "b": FEATURES}, models, tmp_path / "out", **options).failures
    assert (
        sorted(failures) == [f"a__{name}.npy" for name in models] and "second header" in failures["a__m0.npy"]
    )


def test_coordinator_creates_no_label_for_each_default_index_row(client, monkeypatch):
    weights, values = client.upload(pd.Series(np.ones(1000, np.int8))), np.ones((1, 1000), np.int8)
    cohorts, counts = [client.upload(values), client.upload(pd.DataFrame(values))], []
    shifted = client.upload(pd.DataFrame(np.ones((1, 1001), np.int8)), ignore_columns=[0])
    create_labels = labels._create_default_labels
    monkeypatch.setattr(
        labels, "_create_default_labels", lambda count: create_labels(counts.append(count) or count)
    )
    assert [job.result().item() for job in client.submit_grid(cohorts, [weights])] == [1000, 1000]
    with pytest.raises(InvalidInputError, match="id_column"):
        client.submit(shifted, weights, match_by_position=True)
    assert max(counts) == 1
