"""A sharing set that has lost a chunk of its stored masks is replaced as a whole."""

import numpy as np
import pytest

from tests.cluster.support import check_result
from tests.cluster.test_privacy import (
    A_ZEROS,
    B_ZEROS,
    PRODUCT_ZEROS,
    audit_zero_shares,
    list_sharing_ids,
    load_shares,
    start_logged_cluster,
)


def list_set_ids(log_directory):
    return {sharing_id.rpartition("-")[0] for sharing_id in list_sharing_ids(log_directory)}


@pytest.mark.parametrize("fault", ["deleted", "corrupt"])
def test_job_replaces_the_set_with_a_lost_mask_chunk(tmp_path, fault):
    with start_logged_cluster(tmp_path, entropy_device="/dev/urandom") as cluster:
        client = cluster.connect()
        a, b = client.upload(A_ZEROS), client.upload(B_ZEROS)
        check_result(client.submit(a, b), PRODUCT_ZEROS)
        first_set_ids = list_set_ids(tmp_path)
        path = min((cluster.coordinators[0].config.data_directory / "chunks").glob("*-masks.*"))
        if fault == "deleted":
            path.unlink()
        else:
            content = np.fromfile(path, np.uint8)
            content[-1] ^= 1
            content.tofile(path)
        for worker in cluster.workers:
            worker.restart(wipe=True)
        cluster.wait_until_ready()
        check_result(client.submit(a, b), PRODUCT_ZEROS)
        assert list_set_ids(tmp_path) > first_set_ids
        audit_zero_shares(load_shares(tmp_path), 2)
