"""`coordinator retire` leaves no plaintext, no key and no valid certificate, or says that it could not."""

import contextlib
import http.client
import shutil
import ssl

import numpy as np
import pytest

import privmm
from privmm.protocol.identity import create_client_context
from tests.deploy.helpers import create_factors, send_request
from tests.waiting import wait_until


def is_served_by_etcd(node_directory, port, path):
    context = create_client_context(node_directory / "etcd-credential")
    context.minimum_version = ssl.TLSVersion.TLSv1_2
    with contextlib.closing(http.client.HTTPSConnection("127.0.0.1", port, context=context)) as connection:
        try:
            connection.request("GET", path)
            return connection.getresponse().status == 200
        except OSError:
            return False


@pytest.mark.parametrize("is_alive", [True, False])
def test_retire_tells_the_truth(run_cli, tmp_path, is_alive):
    a, b, expected = create_factors(0)
    with privmm.LocalCluster(3, 1, 3, shards_per_coordinator=1) as cluster:
        client, (retired, survivor, _) = cluster.connect(), cluster.coordinators
        while not list(retired.directory.glob("data/chunks/m-*")):
            client.upload(a)
        matrices = client.upload(a), client.upload(b)
        copy = tmp_path / "copy"
        shutil.copytree(retired.directory, copy, ignore=shutil.ignore_patterns("data"))
        if not is_alive:
            retired.kill()
        cluster.add_coordinator(hosts_etcd=True)
        with pytest.raises(privmm.InvalidInputError, match="not drained"):
            client.erase_coordinator(retired.name)
        output = run_cli("coordinator", "retire", retired.name, "-d", cluster.data_directory).stdout
        assert ("holds no data" in output) == is_alive
        assert ("erase or destroy that disk" in output) != is_alive
        if is_alive:
            sizes = {
                path.name: path.stat().st_size
                for path in retired.directory.glob("data/**/*")
                if path.is_file()
            }
            assert sizes.keys() <= {"etcd-revocations.crl", "members.json"}
        assert not list(retired.directory.rglob("*key.pem"))
        endpoint = survivor.config.endpoint
        for port, path in ((endpoint.port, "/v1/matrices"), (endpoint.get_data_port(0), "/ping")):
            wait_until(
                lambda request=(port, "GET", path): send_request(copy / "credential", *request)[0] == 403
            )
        for port, path in ((endpoint.etcd_client_port, "/version"), (endpoint.etcd_peer_port, "/members")):
            assert is_served_by_etcd(survivor.directory, port, path)
            wait_until(lambda port=port, path=path: not is_served_by_etcd(copy, port, path))
        np.testing.assert_array_equal(client.submit(*matrices).result(120), expected)
        with pytest.raises(privmm.InvalidInputError, match="is final"):
            client.cancel_retirement(retired.name)
        cluster.wait_until_ready()
