"""Writes the snapshots in v2/. README.md in this directory says how to run it, under commit 21fe8c3.

They hold all that those in v1/ do, and the formats and records that this commit added.
"""

import subprocess
import sys
from pathlib import Path

import numpy as np

from tests.upgrade import generate_v1
from tests.upgrade.generate_v1 import start_command, wait_until, write_files

EXACT_BATCH_ARGUMENTS = ["batch", "--features=exact/features", "--weights=exact/weights", "--name=exact"]
EXACT_BATCH_ARGUMENTS += ["--output=exact/scores", "--format=parquet"]
SCALED_FILES = {
    "scaled/cohort.csv": "patient_id,ph,troponin\n007,7.41,0.004\np2,7.25,1.5\np3,7.38,0.02\n",
    "scaled/model.csv": "feature,risk\ntroponin,2.5\nph,-10\nintercept,71.3\n",
}


def run_command(arguments):
    assert start_command(*arguments.split()).wait() == 0


def populate_cluster(cluster):
    client = cluster.connect()
    run_command("client enroll monitor --role monitor")
    run_command("cluster set-policy --max-holder-ratio 1.2")
    for side, shape in (("features", (3, 2)), ("weights", (2, 2))):
        Path("exact", side).mkdir(parents=True)
        for index in range(2):
            np.save(f"exact/{side}/{side[0]}{index}.npy", np.full(shape, index + 2, np.int8))
    for part in ("0/2", "1/2"):
        run_command(" ".join([*EXACT_BATCH_ARGUMENTS, f"--part={part}"]))
    inputs = (
        client.upload([[1, 2]], name="saved-a"),
        client.upload([[0.25], [3]], name="saved-b", fractional_bits=2),
    )
    client.submit(*inputs, job_id="saved").save("fixed-point.parquet")
    run_command("cluster backup backup")

    generate_v1.populate_cluster(cluster)

    command = [sys.executable, "-m", "privmm", "worker"]
    token = subprocess.check_output([*command, "token", "joined", "--directory=cluster"], text=True).strip()
    with subprocess.Popen([*command, "run", "--join", token, "--config=joined"]) as worker:
        wait_until(lambda: any(worker.name == "joined" for worker in client.list_workers()))
        worker.kill()
    run_command("worker renew joined --lifetime-days 3")
    write_files(SCALED_FILES)
    job_count, options = (
        len(client.list_jobs()),
        ["--as-float", "--intercept=intercept", "--wait-for-workers"],
    )
    with start_command("multiply", *SCALED_FILES, "--output=scaled/scores.csv", *options) as multiply:
        wait_until(lambda: len(client.list_jobs()) > job_count)
        multiply.kill()


if __name__ == "__main__":
    for name, count in (("sqlite", 1), ("etcd", 3)):
        path = Path(__file__).absolute().with_name("v2") / f"{name}.jsonl"
        generate_v1.write_snapshot(path, count, populate_cluster)
