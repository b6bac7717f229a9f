"""Writes the snapshots in v1/. README.md in this directory says how to run it, under commit 02ca25c."""

import base64
import contextlib
import json
import sqlite3
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

import msgspec
import numpy as np
import pandas as pd

from privmm import LocalCluster
from privmm.testing import WorkerProfile

RAW_KEY_PREFIX = b"etcd/"
"""Since 6515fbe. The values of these keys are no records."""
YEAR_S = 365 * 24 * 3600
BATCH_ARGUMENTS = ["batch", "--features=features", "--weights=weights", "--output=scores", "--format=csv"]
BATCH_ARGUMENTS += ["--fractional-bits=2", "--as-float"]
BATCH_FILES = {
    "features/north.csv": "patient_id,age,visits\n007,54,2\n7,61,0\n",
    "weights/readmission.csv": "feature,risk\nvisits,0.5\nage,0.25\n",
    "weights/cost.csv": "feature,cost\nage,10\nvisits,-3\n",
}
LATER_BATCH_FILES = {"features/south.csv": "patient_id,age,visits\ns1,40,4\ns2,80,1\n"}


def wait_until(predicate):
    deadline = time.monotonic() + 120
    while not predicate():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def start_command(*arguments):
    return subprocess.Popen([sys.executable, "-m", "privmm", *arguments, "--directory=cluster"])


def write_files(files):
    for name, text in files.items():
        Path(name).parent.mkdir(exist_ok=True)
        Path(name).write_text(text)


def populate_cluster(cluster):
    client = cluster.connect()
    for arguments in ("client enroll analyst", "client enroll departed", "credential revoke client departed"):
        assert start_command(*arguments.split()).wait() == 0
    cohort = pd.DataFrame({"age": [54, 61], "visits": [2, 0]}, pd.Index(["007", "Zoë"], name="patient_id"))
    client.upload(cohort, name="cohort")
    model = pd.DataFrame({"risk": [0.5, 0.25], "cost": [-3, 10]}, ["visits", "age"])
    client.upload(model, name="model", fractional_bits=4)
    client.upload(np.array([[2**62, 2**62]]), name="large")
    client.upload(np.ones((2, 1), np.int8), name="ones", public=True)
    client.submit("cohort", "model", job_id="succeeded", result_ttl_s=YEAR_S).result()
    while not any(worker.state == "excluded" for worker in client.list_workers()):
        client.multiply([[1]], [[1]])
    client.exclude_worker("worker-4", "returned to the provider")
    write_files(BATCH_FILES)
    assert start_command(*BATCH_ARGUMENTS).wait() == 0

    tall = client.upload((np.arange(600 * 16).reshape(600, 16) % 251 - 125).astype(np.int8), name="tall")
    narrow = client.upload(np.arange(-16, 16, dtype=np.int8).reshape(16, 2), name="narrow")
    for worker in cluster.workers:
        worker.set_profile(WorkerProfile(macs_per_second=5000))
    running = client.submit(tall, narrow, job_id="running")
    wait_until(lambda: running.get_status().progress)
    for worker in cluster.workers:
        worker.kill()
    wait_until(lambda: all(worker.state != "active" for worker in client.list_workers()))
    client.delete(tall)  # Only the running job keeps it now.
    client.submit("cohort", "model", job_id="queued")
    client.submit("cohort", "ones", job_id="cancelled").cancel()
    wait_until(client.submit("cohort", "ones", job_id="failed", deadline_s=0.1).done)
    write_files(LATER_BATCH_FILES)
    batch = start_command(*BATCH_ARGUMENTS, "--wait-for-workers")
    wait_until(lambda: sum(job.id.startswith("batch-") for job in client.list_jobs()) == 2)
    batch.kill()
    batch.wait()
    status = running.get_status()
    assert status.state == "running" and 0 < status.progress < 1
    assert client.get_job("queued").info.state == "queued"


def describe_value(value):
    """Return a decoded MessagePack value in a form that JSON can hold."""
    if isinstance(value, bytes):
        return {"$hex": value.hex()}
    if isinstance(value, dict):
        return {key: describe_value(item) for key, item in value.items()}
    return list(map(describe_value, value)) if isinstance(value, list) else value


def describe_record(data):
    value = msgspec.msgpack.decode(data) if data else None
    assert not data or msgspec.msgpack.encode(value) == data
    return describe_value(value)


def read_etcd_records(config):
    credential = config.etcd.credential_directory
    context = ssl.create_default_context(cafile=credential / "ca.pem")
    context.load_cert_chain(credential / "certificate.pem", credential / "key.pem")
    url = f"https://127.0.0.1:{config.endpoint.etcd_client_port}/v3/kv/range"
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    return [
        {
            "key": base64.b64decode(item["key"]).decode(),
            "is_leased": "lease" in item,
            "value": (
                describe_value
                if base64.b64decode(item["key"]).startswith(RAW_KEY_PREFIX)
                else describe_record
            )(base64.b64decode(item.get("value", ""))),
        }
        for item in sorted(
            json.load(opener.open(url, b'{"key": "AA==", "range_end": "AA=="}'))["kvs"],
            key=lambda item: int(item["mod_revision"]),
        )
    ]


def describe_database(path):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        schema = [sql for (sql,) in connection.execute("SELECT sql FROM sqlite_master WHERE sql NOTNULL")]
        schema.append(f"PRAGMA user_version = {connection.execute('PRAGMA user_version').fetchone()[0]}")
        tables = {
            table: [
                [{"$record": describe_record(item)} if isinstance(item, bytes) else item for item in row]
                for row in connection.execute(f"SELECT * FROM {table} ORDER BY rowid")
            ]
            for (table,) in connection.execute("SELECT name FROM sqlite_master WHERE type = 'table'")
        }
    if "points" in tables:
        tables["point_count"] = len(tables["points"])
        tables["points"] = [row for row in tables["points"] if row[1]]
    return {"schema": schema, "tables": tables}


def describe_file(path):
    status = path.stat()
    fields = {"path": str(path), "mode": f"{status.st_mode & 0o777:o}"}
    if path.parts[0] != "cluster":
        fields |= {"mtime_ns": status.st_mtime_ns, "ctime_ns": status.st_ctime_ns}
    if path.suffix == ".sqlite":
        return fields | describe_database(path)
    if path.parent.name in ("chunks", "chunk-files") or path.suffix in (".npy", ".parquet", ".gz", ".crl"):
        return fields | {"base64": base64.b64encode(path.read_bytes()).decode()}
    return fields | {"text": path.read_text()}


def list_files():
    """Leave out private keys, logs, the share caches, and the files in etcd's and SQLite's own formats."""
    return [
        path
        for path in sorted(Path().rglob("*"))
        if path.is_file()
        and not {"logs", "cache", "member"} & set(path.parts)
        and not path.name.endswith(("key.pem", "-wal", "-shm", "reserve"))
    ]


def write_snapshot(path, coordinator_count, populate=populate_cluster):
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        profiles = {5: WorkerProfile(behavior="random")}
        options = {"shards_per_coordinator": 1, "worker_memory_bytes": 1 << 16}
        with LocalCluster(6, 1, coordinator_count, "cluster", profiles, **options) as cluster:
            populate(cluster)
            config = cluster.coordinators[0].config
            records = read_etcd_records(config) if config.etcd else []
        lines = [{"captured_at": time.time()}, *map(describe_file, list_files()), *records]
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))


if __name__ == "__main__":
    for name, count in (("sqlite", 1), ("etcd", 3)):
        write_snapshot(Path(__file__).absolute().with_name("v1") / f"{name}.jsonl", count)
