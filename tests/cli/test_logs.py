"""What the nodes write to standard error."""

import ast
import json
import re
from collections import Counter
from pathlib import Path

import pandas as pd
import pytest

import privmm
from privmm.testing import WorkerProfile
from tests.waiting import wait_until

SNAKE_CASE = re.compile(r"[a-z]+(_[a-z]+)*")
VALUE = 918273645


def read_events(node):
    """Only the message with which a revoked worker exits is no JSON."""
    text = re.sub(r"\nError: .* is revoked: .*\n\Z", "\n", node.log_path.read_text())
    return [json.loads(line) for line in text.split("\n")[:-1]]


def test_logs_have_one_line_for_each_event_and_no_user_data(run_cli):
    def find_events(name, **fields):
        lines = [line for node in cluster.coordinators for line in read_events(node)]
        return [line for line in lines if line.items() >= ({"event": name} | fields).items()]

    def run_batch_and_find_exclusion():
        summaries.append(client.run_batch("secret_cohorts", "secret_models", f"secret_{len(summaries)}"))
        return client.get_overview().audit_events

    for path, text in {
        "secret_cohorts/secret_north.csv": f"secret_id,secret_age\nsecret_patient,{VALUE}\n",
        "secret_models/secret_risk.csv": "secret_feature,secret_score\nsecret_age,7\n",
        "secret_models/secret_cost.csv": "secret_feature,secret_score\nsecret_age,3\n",
        "secret_models/secret_bad.csv": "secret_feature,secret_score\nsecret_height,3\n",
    }.items():
        Path(path).parent.mkdir(exist_ok=True)
        Path(path).write_text(text)
    profiles, summaries = {0: WorkerProfile(behavior="random")}, []
    with privmm.LocalCluster(5, 1, 3, "cluster", profiles, shards_per_coordinator=1) as cluster:
        client, (liar, killed, revoked, *_) = cluster.connect(), cluster.workers
        wait_until(run_batch_and_find_exclusion)
        killed.kill()
        run_cli("credential", "revoke", "worker", revoked.name, "-d", "cluster")
        for worker in (killed, revoked):
            wait_until(lambda worker=worker: find_events("worker_disconnected", worker=worker.name))
        wait_until(lambda: client.get_cluster_status().usable_worker_count == 2)
        matrix = client.upload(pd.DataFrame({"secret_age": [VALUE]}), name="secret_matrix")
        job = client.submit(matrix, client.upload([[1]]), job_id="secret_job", deadline_s=0.1)
        with pytest.raises(privmm.JobFailedError):
            job.result(120)
        wait_until(lambda: find_events("job_ended", state="failed"))
        cluster.coordinators[2].kill()
        wait_until(lambda: find_events("coordinator_left", coordinator=cluster.coordinators[2].name))

    assert len(find_events("batch_started")) == len(summaries)
    for summary in summaries:
        assert "secret_height" in str(summary.failures) or "secret_age" in str(summary.failures)
        [ended] = find_events("batch_ended", batch_id=summary.batch_id)
        assert (ended["state"], ended["succeeded_count"], ended["failed_count"]) == ("failed", 2, 1)
        assert len(find_events("job_ended", batch_id=summary.batch_id, state="succeeded")) == 2
    submissions, ends = (
        Counter(line["run_id"] for line in find_events(e)) for e in ("job_submitted", "job_ended")
    )
    assert submissions == ends and list(ends.values()) == [1] * (2 * len(summaries) + 1)
    assert "too few honest workers" in find_events("job_ended", run_id=job.info.run_id)[0]["error"]
    assert len(find_events("worker_excluded", worker=liar.name, actor="verification")) == 1
    assert len(find_events("credential_revoked", subject=revoked.name, actor="operator")) == 1
    assert find_events("data_accessed", action="delete", actor="operator", object_id=summaries[0].batch_id)
    assert {line["worker"] for line in find_events("worker_connected")} == {w.name for w in cluster.workers}
    for node in (*cluster.coordinators, *cluster.workers):
        for line in read_events(node):
            assert all(map(SNAKE_CASE.fullmatch, [line["event"], *line])), line
    text = "".join(path.read_text() for path in Path("cluster").rglob("*.log"))
    assert not re.findall(rf"secret\w*|{VALUE}|{3 * VALUE}|{7 * VALUE}", text)


def test_every_event_in_the_source_is_snake_case():
    calls = [
        node
        for path in Path(privmm.__file__).parent.rglob("*.py")
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.Call) and re.fullmatch(r"_?logger\.\w+", ast.unparse(node.func))
    ]
    events = [call.args[0].value for call in calls if isinstance(call.args[0], ast.Constant)]
    assert len(events) > 40 and [event for event in events if not SNAKE_CASE.fullmatch(event)] == []
