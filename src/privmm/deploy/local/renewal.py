"""Keeps the certificates of a local cluster's own nodes valid. The nodes use a new one without a restart."""

import contextlib
import logging
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from privmm.deploy.credentials.authority import get_lifetime_s
from privmm.deploy.deployment import Deployment
from privmm.errors import PrivmmError
from privmm.protocol.certificates import DAY_S

_MAX_CHECK_INTERVAL_S = 60.0
_logger = logging.getLogger(__name__)


@contextlib.contextmanager
def keep_certificates_valid(
    deployment: Deployment, list_node_directories: Callable[[], Sequence[Path]]
) -> Iterator[None]:
    """Renew each certificate that has less than half of its lifetime left, now and until the block ends."""
    worker_lifetime_days = deployment.settings.worker_certificate_lifetime_days
    interval_s = min(get_lifetime_s("worker", worker_lifetime_days) / 8, _MAX_CHECK_INTERVAL_S)
    stop = threading.Event()

    def renew_certificates() -> None:
        certificates = {
            item.serial: item
            for authority in deployment.list_authorities()
            for item in authority.list_certificates()
        }
        for authority, directory, certificate in deployment.find_credentials(list_node_directories()):
            record = certificates.get(f"{certificate.serial_number:x}")
            if record is None or record.is_revoked:
                continue
            lifetime_s = get_lifetime_s(
                record.role, worker_lifetime_days if record.role == "worker" else None
            )
            if certificate.not_valid_after_utc.timestamp() - time.time() < lifetime_s / 2:
                authority.renew(directory, lifetime_s / DAY_S, keeps_serial=True)

    def run_checks() -> None:
        while not stop.wait(interval_s):
            try:
                renew_certificates()
            except (PrivmmError, OSError) as error:
                _logger.warning("renewal_failed", extra={"error": str(error)})

    renew_certificates()
    thread = threading.Thread(target=run_checks, name="privmm-renewal", daemon=True)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()
