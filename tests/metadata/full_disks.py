"""Fills three coordinators' disks, restarts them and frees space. It needs its own mount namespace."""

import contextlib
import os
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np

from privmm import Client, ClusterUnavailableError, LocalCluster

DISK_SIZE = "size=1G"


def run_scenario(directory, filler):
    with LocalCluster(3, 1, 3, directory, shards_per_coordinator=1) as cluster:
        disks = [node.directory / "data" for node in cluster.coordinators]
    for disk in disks:
        shutil.rmtree(disk)
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", DISK_SIZE, "disk", disk], check=True)
    values = np.ones((2048, 4096), np.int16)
    with LocalCluster(data_directory=directory) as cluster:
        matrices = [cluster.connect().upload(values)]
        if filler == "chunks":
            client = Client.from_file(cluster.profile_path, retry_timeout_s=3)
            with client, contextlib.suppress(ClusterUnavailableError):
                while True:
                    matrices.append(client.upload(values))
            assert sum(shutil.disk_usage(disk).free < 300 << 20 for disk in disks) >= 2
    if filler == "other_files":
        for disk in disks:
            with (disk / "filler").open("wb") as file:
                os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free)
    with LocalCluster(data_directory=directory) as cluster:
        client = cluster.connect()
        assert set(matrices) <= set(client.list_matrices())
        for matrix in client.list_matrices():
            client.delete(matrix)
        assert client.list_matrices() == []
        for disk in disks:
            (disk / "filler").unlink(missing_ok=True)
        assert client.multiply([[3]], [[4]]).item() == 12


if __name__ == "__main__":
    run_scenario(Path(sys.argv[1]), sys.argv[2])
