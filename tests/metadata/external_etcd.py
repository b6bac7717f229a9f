"""An etcd of one member that is not privmm's own, and can be restored from a copy of its disk."""

import contextlib
import os
import shutil
import signal
import subprocess

from privmm.deploy.credentials.authority import CertificateAuthority
from privmm.deploy.etcd.versions import find_etcd
from privmm.deploy.ports import PortReserver
from privmm.runtime import die_with_parent


class ExternalEtcd:
    def __init__(self, directory, authority=None):
        self.directory, self.credential_directory = directory, directory / "client"
        self.authority = authority = authority or CertificateAuthority.create(directory / "authority")
        authority.issue(directory / "server", "etcd", "server", ["127.0.0.1"])
        authority.issue(self.credential_directory, "etcd", "privmm")
        self.ports = PortReserver()
        self.url = f"https://127.0.0.1:{self.ports.reserve_ports(1)}"
        self._peer_url = f"http://127.0.0.1:{self.ports.reserve_ports(1)}"

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.kill()
        self.ports.close()
        for name in ("data", "copy"):
            shutil.rmtree(self.directory / name, ignore_errors=True)

    def start(self):
        options = f"""
            --name=external --data-dir=data --listen-client-urls={self.url} --advertise-client-urls={self.url}
            --listen-peer-urls={self._peer_url} --initial-advertise-peer-urls={self._peer_url}
            --initial-cluster=external={self._peer_url} --cert-file=server/certificate.pem
            --key-file=server/key.pem --client-cert-auth --trusted-ca-file=server/ca.pem
            --max-txn-ops=256 --logger=zap --log-level=fatal --heartbeat-interval=20 --election-timeout=200
        """.split()
        self._process = subprocess.Popen(
            [find_etcd(), *options], cwd=self.directory, preexec_fn=die_with_parent
        )

    def kill(self):
        self._process.kill()
        self._process.wait()

    @contextlib.contextmanager
    def stop_temporarily(self):
        self.kill()
        yield
        self.start()

    def save_disk(self):
        with self.stop_temporarily():
            self._copy_disk()

    def save_snapshot(self):
        """Like `save_disk`, without a restart."""
        self._process.send_signal(signal.SIGSTOP)
        os.waitpid(self._process.pid, os.WUNTRACED)
        self._copy_disk()
        self._process.send_signal(signal.SIGCONT)

    def _copy_disk(self):
        subprocess.run(["cp", "--archive", "--sparse=always", "data", "copy"], cwd=self.directory, check=True)

    def restore_disk(self):
        """Without an earlier `save_disk`, the disk is empty."""
        with self.stop_temporarily():
            shutil.rmtree(self.directory / "data")
            with contextlib.suppress(FileNotFoundError):
                (self.directory / "copy").rename(self.directory / "data")
