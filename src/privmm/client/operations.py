"""The calls of a Client that inspect and change the cluster itself."""

from typing import Any

import msgspec

from privmm.client.connection import Connection
from privmm.client.transport import create_path
from privmm.config import Policy
from privmm.errors import InvalidInputError
from privmm.protocol.api import check_name
from privmm.protocol.operations_api import (
    AuditEvent,
    ClusterStatus,
    ExcludeRequest,
    Overview,
    PolicyChange,
    RetirementStatus,
    WorkerInfo,
)


class ClusterOperations:
    _connection: Connection

    def get_policy(self) -> Policy:
        return self._connection.request("GET", create_path("policy"), Policy)

    def set_policy(self, *, allow_weaker: bool = False, **changes: Any) -> Policy:
        """Change fields of the Policy, and delete weaker sharings. A weaker value needs `allow_weaker`."""
        try:
            body = msgspec.convert(changes | {"allow_weaker": allow_weaker}, PolicyChange)
        except msgspec.ValidationError as error:
            raise InvalidInputError(f"invalid policy: {error}") from error
        return self._connection.request("PATCH", create_path("policy"), Policy, body)

    def list_workers(self) -> list[WorkerInfo]:
        return self._connection.request("GET", create_path("workers"), list[WorkerInfo])

    def exclude_worker(self, name: str, reason: str = "excluded by an operator") -> None:
        path = create_path("workers", check_name("name", name), "exclude")
        self._connection.request("POST", path, None, ExcludeRequest(reason))

    def reinstate_worker(self, name: str) -> None:
        self._connection.request("POST", create_path("workers", check_name("name", name), "reinstate"), None)

    def revoke_certificate(self, serial: str) -> None:
        self._connection.request(
            "POST", create_path("certificates", check_name("serial", serial), "revoke"), None
        )

    def retire_coordinator(self, name: str) -> None:
        """Start to drain a coordinator. Stop it once `get_retirement_status` reports `can_stop`."""
        self._connection.request("PUT", create_path("retirements", check_name("name", name)), None)

    def get_retirement_status(self, name: str) -> RetirementStatus:
        path = create_path("retirements", check_name("name", name))
        return self._connection.request("GET", path, RetirementStatus)

    def cancel_retirement(self, name: str) -> None:
        self._connection.request("DELETE", create_path("retirements", check_name("name", name)), None)

    def get_cluster_status(self) -> ClusterStatus:
        return self._connection.request("GET", create_path("cluster"), ClusterStatus)

    def get_overview(self) -> Overview:
        """Return the cluster status, the workers, and up to 100 job statuses and audit events."""
        return self._connection.request("GET", create_path("overview"), Overview)

    def list_audit_events(self) -> list[AuditEvent]:
        return self._connection.request("GET", create_path("audit"), list[AuditEvent])
