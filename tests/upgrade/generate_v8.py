"""Writes the snapshots in v8/. README.md in this directory says how to run it, under commit 35785380.

They hold all that those in v3/ do, in this commit's formats, a data path and a provisioner's unused token.
"""

import re
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.upgrade import generate_v1, generate_v2, generate_v3


def populate_cluster(cluster):
    generate_v3.populate_cluster(cluster)
    generate_v2.run_command("cluster set-policy --data-path direct")
    generate_v2.run_command("client enroll autoscaler --role provisioner --max-workers 2")
    arguments = ["worker", "token", "provisioned", "--profile=cluster/clients/autoscaler"]
    subprocess.check_output([sys.executable, "-m", "privmm", *arguments])


if __name__ == "__main__":
    for name, count in (("sqlite", 1), ("etcd", 3)):
        path = Path(__file__).absolute().with_name("v8") / f"{name}.jsonl"
        generate_v1.write_snapshot(path, count, populate_cluster)
        text = re.sub(rf"{re.escape(tempfile.gettempdir())}/tmp\w+", "$directory", path.read_text())
        path.write_text(text.replace(f'[\\"{socket.gethostname()}\\"', '[\\"$host\\"'))
