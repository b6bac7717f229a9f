import os

import pytest

from privmm.config import WorkerConfig
from privmm.deploy import worker
from privmm.deploy.credentials.authority import CertificateAuthority
from privmm.errors import InvalidInputError
from privmm.private_files import lock_directory


def test_second_worker_on_one_cache_directory_is_refused(tmp_path, monkeypatch):
    CertificateAuthority.create(tmp_path / "authority").issue(tmp_path / "worker", "worker", "w0", point=7)
    config = WorkerConfig(credential_directory=tmp_path / "worker", coordinators=[], cache_directory=tmp_path)
    monkeypatch.setattr(worker, "lock_directory", lambda directory: lock_directory(directory, 0.1))
    monkeypatch.setattr(worker, "configure_logging", lambda: pytest.fail("the second worker started"))
    descriptor = lock_directory(tmp_path)
    try:
        with pytest.raises(InvalidInputError, match="another privmm process uses"):
            worker.run_worker(config)
    finally:
        os.close(descriptor)
