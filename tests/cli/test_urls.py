"""Commands and batches whose inputs and outputs are in a local S3 server."""

import json
import os

import numpy as np
import pandas as pd
import pyarrow.parquet as pq
import pytest

from tests.formats.conftest import bucket_url, s3

__all__ = ["bucket_url", "s3"]

COHORT = pd.DataFrame({"patient_id": ["007", "655", "9"], "age": [54.0, 61, 47], "visits": [2, 0, 5]})
WEIGHTS = "feature,risk\nvisits,0.5\nage,0.25\n"
SCORES = [["007", 14.5], ["655", 15.25], ["9", 14.25]]


@pytest.fixture
def batch(s3, bucket_url, run_cli, client):
    s3.pipe(f"{bucket_url}/cohorts/north.csv", COHORT.to_csv(index=False).encode())
    s3.pipe(f"{bucket_url}/cohorts/south/site=a/part-0.parquet", COHORT[:2].to_parquet(index=False))
    s3.pipe(f"{bucket_url}/cohorts/south/site=b/part-0.parquet", COHORT[2:].to_parquet(index=False))
    for name in ("heart", "kidney"):
        s3.pipe(f"{bucket_url}/models/{name}.csv", WEIGHTS.encode())

    def run_batch(*options):
        paths = ("--features", f"{bucket_url}/cohorts", "--weights", f"{bucket_url}/models/")
        output = ("--output", f"{bucket_url}/scores", "--format", "parquet")
        summary = json.loads(run_cli("batch", *paths, *output, "--as-float", "--json", *options).stdout)
        assert os.listdir() == []
        return summary["computed_count"], summary["skipped_count"]

    return run_batch


def read_table(s3, url):
    with s3.open(url) as file:
        return pq.read_table(file)


def test_batch_reads_writes_and_resumes_through_s3(batch, s3, bucket_url):
    assert batch() == (4, 0)
    table = read_table(s3, f"{bucket_url}/scores/south__heart.parquet")
    assert table.to_pandas().values.tolist() == SCORES
    metadata = table.schema.metadata
    assert (metadata[b"privmm.cohort"], metadata[b"privmm.model"]) == (b"south", b"heart")
    assert 0 <= float(metadata[b"privmm.error_bound"]) < 1e-7
    assert batch() == (0, 4)
    assert len(s3.ls(f"{bucket_url}/scores/.privmm-batch-2")) == 1
    s3.rm(f"{bucket_url}/scores/north__heart.parquet")
    s3.pipe(f"{bucket_url}/models/kidney.csv", WEIGHTS.replace("0.5", "1.5").encode())
    assert batch() == (3, 1)
    assert read_table(s3, f"{bucket_url}/scores/north__kidney.parquet")["risk"][0].as_py() == 16.5


def test_parts_share_an_s3_output(batch, client):
    assert [batch("--part", part) for part in ("0/2", "1/2", "0/1")] == [(2, 0), (2, 0), (0, 4)]
    assert client.list_matrices() == []


def test_single_products_take_urls(batch, s3, bucket_url, run_cli, client):
    a, b = f"{bucket_url}/cohorts/south", f"{bucket_url}/models/heart.csv"
    run_cli("multiply", a, b, "-o", f"{bucket_url}/one.parquet", "--as-float")
    table = read_table(s3, f"{bucket_url}/one.parquet")
    assert table.to_pandas().values.tolist() == SCORES and table.schema.metadata[b"privmm.cohort"] == b"south"
    assert "also an input" in run_cli("multiply", a, b, "-o", b, exit_code=1).stderr
    run_cli("matrix", "upload", a)
    run_cli("matrix", "upload", b, "--fractional-bits", 2)
    run_cli("job", "submit", "south", "heart", "--job-id", "j")
    run_cli("job", "save", "j", "-o", f"{bucket_url}/two.npy")
    with s3.open(f"{bucket_url}/two.npy") as file:
        assert np.load(file).tolist() == [[58], [61], [57]]
    assert client.multiply(a, b, as_float=True).tolist() == [[14.5], [15.25], [14.25]]
    assert os.listdir() == []


def test_text_outputs_are_spooled_behind_a_url(batch, s3, bucket_url):
    assert [batch("--format", "csv") for _ in range(2)] == [(4, 0), (0, 4)]
    assert (
        s3.cat(f"{bucket_url}/scores/south__heart.csv") == b"patient_id,risk\n007,14.5\n655,15.25\n9,14.25\n"
    )
    assert len(s3.find(f"{bucket_url}/scores/.privmm-batch-2")) == 1
