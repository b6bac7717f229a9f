"""Clusters that commits 02ca25c, 21fe8c3 and 6515fbe wrote open whole. The generators show what they hold."""

import itertools
import json
import os
import shutil
from concurrent.futures import CancelledError
from pathlib import Path

import msgspec
import numpy as np
import pandas as pd
import pytest
from click.testing import CliRunner

from privmm import (
    Client,
    ClusterUnavailableError,
    InvalidInputError,
    JobFailedError,
    LocalCluster,
    PrivmmError,
)
from privmm.cli.main import root_group
from privmm.config import ClientConfig, load_config
from tests.upgrade.generate_v1 import BATCH_ARGUMENTS
from tests.upgrade.generate_v2 import EXACT_BATCH_ARGUMENTS
from tests.upgrade.generate_v3 import FIXED_POINT_BATCH_ARGUMENTS
from tests.upgrade.snapshots import SNAPSHOT_NAMES, Snapshot
from tests.waiting import wait_until

TIMEOUT_S = 120
SCORES = [[14.5, 534], [15.25, 610]]
TALL = np.arange(600 * 16).reshape(600, 16) % 251 - 125
NARROW = np.arange(-16, 16).reshape(16, 2)

since_version_2 = pytest.mark.parametrize("snapshot", SNAPSHOT_NAMES[2:], indirect=True)
only_version_2 = pytest.mark.parametrize("snapshot", ["v2/sqlite", "v2/etcd"], indirect=True)
only_version_3 = pytest.mark.parametrize("snapshot", ["v3/sqlite", "v3/etcd"], indirect=True)


@pytest.fixture(scope="module", params=SNAPSHOT_NAMES)
def snapshot(request):
    return Snapshot(request.param)


@pytest.fixture(scope="module")
def cluster(snapshot, tmp_path_factory):
    directory = tmp_path_factory.mktemp("upgrade")
    snapshot.restore_directory(directory)
    with LocalCluster(data_directory=directory / "cluster") as opened:
        yield opened
    shutil.rmtree(directory)


@pytest.fixture
def client(cluster, monkeypatch):
    monkeypatch.chdir(cluster.data_directory.parent)
    with cluster.connect() as connected:
        yield connected


def run_command(*arguments):
    result = CliRunner().invoke(root_group, [*arguments, "--directory=cluster"], catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.stdout


def check_scores(job, path):
    job.save(path, timeout=TIMEOUT_S, as_float=True)
    expected = pd.DataFrame(SCORES, pd.Index(["007", "Zoë"], name="patient_id"), ["risk", "cost"])
    saved = pd.read_csv(path, dtype={"patient_id": str}).set_index("patient_id")
    pd.testing.assert_frame_equal(saved, expected, check_dtype=False)


@pytest.mark.parametrize("job_id", ["succeeded", "queued"])
def test_job_delivers_labelled_scores(client, tmp_path, job_id):
    check_scores(client.get_job(job_id), tmp_path / "scores.csv")


def test_partly_committed_job_finishes_with_its_deleted_input(client):
    np.testing.assert_array_equal(client.get_job("running").result(TIMEOUT_S), TALL @ NARROW)
    assert "tall" not in {matrix.name for matrix in client.list_matrices()}


def test_ended_jobs_keep_their_outcomes(client):
    with pytest.raises(CancelledError):
        client.get_job("cancelled").result(TIMEOUT_S)
    with pytest.raises(JobFailedError, match="deadline"):
        client.get_job("failed").result(TIMEOUT_S)
    assert client.get_job("succeeded").get_status().accepted_piece_count >= 3
    assert client.submit("cohort", "model", job_id="succeeded") == client.get_job("succeeded")


def test_stored_matrices_serve_new_jobs(client, tmp_path):
    check_scores(client.submit("cohort", "model"), tmp_path / "scores.csv")
    weights = client.upload(pd.Series({"visits": 100, "age": 1}))
    assert client.submit("cohort", weights).result(TIMEOUT_S).ravel().tolist() == [254, 61]
    np.testing.assert_array_equal(
        client.submit(client.upload(TALL), "narrow").result(TIMEOUT_S), TALL @ NARROW
    )
    assert client.get_matrix("ones").public and not client.get_matrix("cohort").public
    with pytest.raises(InvalidInputError, match="overflow"):
        client.submit("large", "ones")


def test_exclusions_and_audit_trail_remain(snapshot, client):
    workers = {worker.name: worker for worker in client.list_workers()}
    states = [workers[f"worker-{index}"].state for index in range(6)]
    assert states == ["active"] * 4 + ["excluded"] * 2
    assert workers["worker-4"].evidence == "returned to the provider"
    events = [(event.action, event.subject) for event in client.list_audit_events()]
    assert {("exclude", "worker-4"), ("exclude", "worker-5")} < set(events)
    expected_actions = {
        1: ["revoke", "exclude", "exclude"],
        2: ["set_policy", "exclude", "backup", "revoke", "exclude", "join", "renew"],
    }[min(snapshot.version, 2)]
    first_actions = ["read", "delete"]
    if snapshot.name in ("v4/sqlite", "v7/sqlite", "v8/etcd"):  # The first batch caught the liar.
        first_actions.insert(1, "exclude")
        expected_actions[:2] = ["exclude", "set_policy"]
    changes = [action for action, _ in events if snapshot.version < 3 or action not in ("read", "delete")]
    assert changes[: len(expected_actions)] == expected_actions
    assert snapshot.version < 3 or [action for action, _ in events[: len(first_actions)]] == first_actions
    status = client.get_cluster_status()
    assert status.collusion_threshold == 1
    wait_until(lambda: client.get_cluster_status().replication.is_healthy)


@pytest.fixture
def connect_as(client):
    """A reopened cluster moves to other ports if the stored ones are in use."""

    def connect(name):
        config = load_config(Path("cluster/clients", name, "client.toml"), ClientConfig)
        return Client(msgspec.structs.replace(config, coordinators=client.config.coordinators))

    return connect


def test_credentials_keep_their_validity_and_points(snapshot, cluster, client, connect_as):
    with connect_as("analyst") as analyst:
        assert analyst.multiply([[3]], [[4]]).item() == 12
    with (
        connect_as("departed") as departed,
        pytest.raises(ClusterUnavailableError, match="revoked"),
    ):
        departed.list_jobs()
    run_command("credential", "renew", "cluster/clients/analyst", "cluster/workers/worker-0")
    with connect_as("analyst") as analyst:
        assert analyst.get_matrix("cohort").shape == (2, 2)
    cluster.add_worker()
    points = [worker.point for worker in client.list_workers() if worker.name != "joined"]
    assert points == [*range(1, 7), 7 if snapshot.version == 1 else 8]


@pytest.fixture
def original_change_times(snapshot, client, monkeypatch):
    """A batch identifies a file's version by its ctime, which no call can set."""
    files = [file for file in snapshot.files if Path(file["path"]).parent.name in ("features", "weights")]
    times = {os.stat(file["path"]).st_ino: file["ctime_ns"] for file in files}
    read_status = os.stat

    def read_original_status(*arguments, **options):
        status = read_status(*arguments, **options)
        fields = {name: getattr(status, name) for name in dir(status) if name.startswith("st_")}
        if status.st_ino not in times:
            return status
        extra_fields = {name: value for name, value in fields.items() if name.endswith(("time", "_ns"))}
        return os.stat_result(tuple(status), extra_fields | {"st_ctime_ns": times[status.st_ino]})

    monkeypatch.setattr(os, "stat", read_original_status)


@pytest.mark.usefixtures("original_change_times")
def test_interrupted_batch_is_finished_once_and_leaves_no_job(client):
    assert sum(job.id.startswith("batch-") for job in client.list_jobs()) == 2
    for counts in ((4, 0), (0, 4)):
        summary = json.loads(run_command(*BATCH_ARGUMENTS, "--json"))
        assert (summary["computed_count"], summary["skipped_count"], summary["failures"]) == (*counts, {})
    assert {path.stem: path.read_text() for path in Path("scores").glob("*.csv")} == {
        "north__cost": "patient_id,cost\n007,534\n7,610\n",
        "north__readmission": "patient_id,risk\n007,14.5\n7,15.25\n",
        "south__cost": "patient_id,cost\ns1,388\ns2,797\n",
        "south__readmission": "patient_id,risk\ns1,12\ns2,20.5\n",
    }
    assert not [job for job in client.list_jobs() if job.id.startswith("batch-")]
    assert not [matrix for matrix in client.list_matrices() if matrix.name.startswith("batch-")]


@since_version_2
def test_policy_roles_and_batch_records_remain(snapshot, client, connect_as):
    assert client.get_policy().max_holder_ratio == 1.2
    for name in ("monitor", "analyst"):
        with connect_as(name) as other, pytest.raises(PrivmmError, match=f"has the {name} role"):
            other.list_audit_events()
    [batch] = [batch for batch in client.list_batches() if batch.name == "exact"]
    assert (batch.state, batch.succeeded_count, batch.product_count) == ("succeeded", 4, 4)
    products = client.list_products(batch_id=batch.id)
    assert (products.unlisted_count, products.matching_count) == ((4, 0) if snapshot.version == 2 else (0, 4))


@only_version_2
def test_queued_job_of_scaled_inputs_delivers_its_scores(client, tmp_path):
    [job] = [job for job in client.list_jobs() if job.info.shape[0] == 3]
    job.save(tmp_path / "scores.csv", timeout=TIMEOUT_S, as_float=True)
    scores = pd.read_csv(tmp_path / "scores.csv", dtype={"patient_id": str}).set_index("patient_id")
    assert scores["risk"].to_dict() == pytest.approx({"007": -2.79, "p2": 2.55, "p3": -2.45}, abs=1e-5)


@since_version_2
@pytest.mark.usefixtures("original_change_times")
def test_outputs_of_a_batch_in_parts_open_and_are_computed_again_once(client):
    def read_outputs():
        paths = Path("exact/scores").glob("*.parquet")
        return {path.stem: client.multiply(path, np.eye(2, dtype=int)).tolist() for path in paths}

    stored_outputs = read_outputs()
    assert len(stored_outputs) == 4 and stored_outputs["f1__w0"] == [[12, 12]] * 3
    for counts, part in itertools.product(((2, 0), (0, 2)), ("0/2", "1/2")):
        summary = json.loads(run_command(*EXACT_BATCH_ARGUMENTS, f"--part={part}", "--json"))
        assert (summary["computed_count"], summary["skipped_count"], summary["failures"]) == (*counts, {})
    assert read_outputs() == stored_outputs


@since_version_2
def test_fixed_point_output_keeps_its_scale(client):
    with pytest.raises(InvalidInputError, match="raw_values"):
        client.upload("fixed-point.parquet")
    assert client.multiply("fixed-point.parquet", [[1]], features_options={"raw_values": True}).item() == 25


@only_version_3
def test_queued_job_of_centred_features_succeeds_and_gives_no_partial_scores(client):
    """Only the killed `multiply` knew the centres."""
    [job] = [job for job in client.list_jobs() if job.info.shape[0] == 3]
    wait_until(lambda: job.get_status().state == "succeeded")
    with pytest.raises(InvalidInputError, match="centred features"):
        job.result(TIMEOUT_S, as_float=True)


@only_version_3
@pytest.mark.usefixtures("original_change_times")
def test_fixed_point_text_output_keeps_its_scale_and_its_ledger_opens(client):
    path = Path("fixed/scores/east__risk.csv")
    with pytest.raises(InvalidInputError, match="raw_values"):
        client.upload(path)
    stored_text = path.read_text()
    assert stored_text == "patient_id,risk\n007,58\ne2,61\n"
    for counts in ((1, 0), (0, 1)):
        summary = json.loads(run_command(*FIXED_POINT_BATCH_ARGUMENTS, "--json"))
        assert (summary["computed_count"], summary["skipped_count"], summary["failures"]) == (*counts, {})
    assert path.read_text() == stored_text


@pytest.mark.parametrize(
    ("name", "batch_names"), [("v2/sqlite", {"exact"}), ("v3/sqlite", {"exact", "fixed"})]
)
def test_backup_and_access_state_fill_an_empty_disk(tmp_path, name, batch_names):
    Snapshot(name).restore_directory(tmp_path)
    shutil.rmtree(tmp_path / "cluster/coordinators/coordinator-0/data")
    (tmp_path / "cluster/coordinators/coordinator-0/credential/revocations.json").unlink()
    with LocalCluster(data_directory=tmp_path / "cluster") as cluster, cluster.connect() as client:
        exclusions = [("exclude", "worker-4"), ("exclude", "worker-5")] if name == "v3/sqlite" else []
        events = sorted((event.action, event.subject) for event in client.list_audit_events())
        assert events == [*exclusions, ("revoke", "departed")]
        assert client.get_policy().max_holder_ratio == 1.2
        client.restore_backup(tmp_path / "backup")
        for job in (client.get_job("saved"), client.submit("saved-a", "saved-b")):
            assert job.result(TIMEOUT_S, as_float=True).item() == 6.25
        assert sorted(batch.name for batch in client.list_batches()) == sorted(batch_names)
