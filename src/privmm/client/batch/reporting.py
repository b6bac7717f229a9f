"""The reports of one part to the cluster. They make the batch's status, and tell parts about each other."""

import concurrent.futures
import contextlib
import itertools
import secrets
import threading
from collections.abc import Iterator, Mapping
from typing import Any

import msgspec

from privmm.client.batch.delivery import Delivery
from privmm.client.batch.ledger import Ledger
from privmm.client.batch.plan import BatchPlan
from privmm.client.connection import CLEANUP_TIMEOUT_S, Connection
from privmm.client.transport import create_path
from privmm.errors import PrivmmError
from privmm.protocol.api import MAX_NAME_LENGTH
from privmm.protocol.batch_api import (
    MAX_CAUSE_COUNT,
    MAX_CAUSE_LENGTH,
    MAX_EXAMPLE_COUNT,
    PART_LEASE_S,
    BatchStatus,
    FailureCause,
    PartProgress,
    PartReport,
)
from privmm.protocol.failure_kinds import redact_cause

REPORT_PERIOD_S = PART_LEASE_S / 7


def group_failures(failures: Mapping[str, str]) -> dict[str, list[str]]:
    """Return the names by cause, the most frequent cause first. One bad input fails all of its products."""
    names_by_cause: dict[str, list[str]] = {}
    for name, cause in sorted(failures.items()):
        names_by_cause.setdefault(cause, []).append(name)
    return dict(sorted(names_by_cause.items(), key=lambda item: -len(item[1])))


def _truncate_text(text: str, length: int) -> str:
    return text.encode(errors="replace").decode()[:length]


class PartReporter:
    """Thread-safe."""

    def __init__(self, connection: Connection, plan: BatchPlan, ledger: Ledger, skipped_count: int) -> None:
        self._failures = {name: redact_cause(cause) for name, cause in plan.input_failures.items()}
        self._succeeded_count = skipped_count
        self._connection = connection
        self._plan = plan
        self._path = create_path("batches", ledger.batch_id)
        self._progress = PartProgress(
            ledger_id=ledger.id, run_id=secrets.token_hex(8), sequence_number=0, state="running"
        )
        self._lock = threading.Lock()

    def record_outcome(self, name: str, delivery: Delivery) -> None:
        with self._lock:
            if delivery.failure_cause is None:
                self._succeeded_count += 1
            else:
                self._failures[name] = delivery.job_error or redact_cause(delivery.failure_cause)

    def update_progress(self, **fields: Any) -> None:
        """Change fields of PartProgress, for the next report."""
        with self._lock:
            self._progress = msgspec.structs.replace(self._progress, **fields)

    def send_report(self) -> BatchStatus:
        return self._connection.wait(self._start_report())

    @contextlib.contextmanager
    def hold_lease(self) -> Iterator[None]:
        """Report at the start, periodically, and at the end."""
        stop = threading.Event()

        def report_periodically() -> None:
            while not stop.wait(REPORT_PERIOD_S):
                with contextlib.suppress(PrivmmError):
                    self.send_report()

        self.send_report()
        threading.Thread(target=report_periodically, name="privmm-batch-report", daemon=True).start()
        try:
            yield
        except BaseException:
            self.update_progress(state="interrupted")
            with contextlib.suppress(PrivmmError):
                concurrent.futures.wait([self._start_report()], CLEANUP_TIMEOUT_S)
            raise
        finally:
            stop.set()
        self.update_progress(state="finished")
        self.send_report()

    def _start_report(self) -> concurrent.futures.Future[BatchStatus]:
        with self._lock:
            causes = [
                FailureCause(
                    _truncate_text(cause, MAX_CAUSE_LENGTH),
                    len(names),
                    [_truncate_text(name, MAX_NAME_LENGTH) for name in names[:MAX_EXAMPLE_COUNT]],
                )
                for cause, names in itertools.islice(group_failures(self._failures).items(), MAX_CAUSE_COUNT)
            ]
            self._progress = progress = msgspec.structs.replace(
                self._progress,
                sequence_number=self._progress.sequence_number + 1,
                succeeded_count=self._succeeded_count,
                failed_count=len(self._failures),
                failures=causes,
            )
        report = PartReport(
            name=self._plan.name,
            part_index=self._plan.part_index,
            part_count=self._plan.part_count,
            product_count=self._plan.product_count,
            progress=progress,
        )
        return self._connection.start(
            self._connection.transport.request("PUT", self._path, BatchStatus, report)
        )
