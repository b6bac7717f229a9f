"""The failures of a batch or a wait keep the kind that tells a scheduler whether to retry."""

from pathlib import Path

import numpy as np
import pytest

from privmm import ClusterUnavailableError, InvalidInputError
from privmm.client.batch.ledger import open_ledger
from privmm.client.batch.plan import BatchPlan, create_plan
from privmm.client.watcher import JobWatcher
from privmm.errors import FailureKind

INPUTS = {"a": [[1]]}, {"m": [[1]], "n": [[2]]}, "scores"


@pytest.mark.parametrize("part", ["0/1", "0/2"])
def test_second_run_in_a_local_directory_is_retryable(client, part):
    with open_ledger(create_plan(*INPUTS, {"part": part})), pytest.raises(InvalidInputError) as caught:
        client.run_batch(*INPUTS, part=part)
    assert caught.value.kind is FailureKind.CONCURRENT_RUN


@pytest.mark.parametrize("as_float", [False, True])
@pytest.mark.parametrize("is_growing", [False, True])
def test_incomplete_file_is_retryable_only_while_it_grows(client, monkeypatch, is_growing, as_float):
    np.save("a.npy", np.ones((100, 1)))
    data, compute_keys = Path("a.npy").read_bytes(), BatchPlan.compute_keys
    Path("a.npy").write_bytes(data[:-200])

    def append_rows(plan):
        compute_keys(plan)
        if is_growing:
            Path("a.npy").write_bytes(data[:-100])

    monkeypatch.setattr(BatchPlan, "compute_keys", append_rows)
    summary = client.run_batch({"a": "a.npy"}, *INPUTS[1:], as_float=as_float)
    assert len(summary.failures) == 2 and summary.is_retryable == is_growing


def test_error_that_ends_a_wait_keeps_its_kind(client, monkeypatch):
    def refuse_wait(watcher, run_ids, receive_outcome):
        receive_outcome(run_ids[0], ClusterUnavailableError("revoked", kind=FailureKind.ACCESS_DENIED))

    monkeypatch.setattr(JobWatcher, "subscribe", refuse_wait)
    with pytest.raises(ClusterUnavailableError) as caught:
        client.multiply([[1]], [[1]])
    assert caught.value.kind is FailureKind.ACCESS_DENIED


@pytest.mark.parametrize("has_invalid_input", [False, True])
def test_dry_run_is_retryable_if_every_failure_is(client, has_invalid_input):
    def fail_to_connect():
        raise ConnectionResetError

    cohorts = ({"invalid": [[1, 2]]} if has_invalid_input else {}) | {"a": fail_to_connect}
    assert client.estimate_batch(cohorts, *INPUTS[1:]).is_retryable != has_invalid_input
    assert not client.estimate_batch(*INPUTS).is_retryable
