"""Operations that change both the registry and the running cluster. The registry always changes first."""

import time
from collections.abc import Collection

import msgspec

from privmm.client import Client
from privmm.deploy.credentials.registry import IssuedCertificate
from privmm.deploy.deployment import Deployment
from privmm.errors import InvalidInputError

_MAX_UNLISTED_FRACTION = 0.1
"""Of the connected workers. A few may be unlisted because they are shutting down, or were stolen."""


class Reconciliation(msgspec.Struct, frozen=True):
    """Worker names, by what a reconciliation does with them."""

    renewed: list[str]
    revoked: list[str]
    pending: list[str]
    """Unlisted, but kept: their machines may have started after the list was taken."""
    unusable: list[str]
    """Listed, but unknown, expired or revoked."""


def revoke_identities(deployment: Deployment, client: Client, role: str, names: Collection[str]) -> list[str]:
    """Revoke every certificate of these identities, and return the serials."""
    client.get_policy()  # A profile that may not revoke, or a stopped cluster, fails before any change.
    serials = deployment.revoke_identities(role, names)
    client.revoke_certificates(deployment.list_revocations())
    return serials


def renew_workers(deployment: Deployment, client: Client, names: Collection[str], lifetime_s: float) -> None:
    client.get_policy()
    deployment.authority.extend_workers(names, time.time() + lifetime_s)
    client.renew_workers(list(names), lifetime_s)


def plan_reconciliation(
    deployment: Deployment, client: Client, listed_names: Collection[str], grace_s: float
) -> Reconciliation:
    now, states = time.time(), {worker.name: worker.state for worker in client.list_workers()}
    workers = [item for item in deployment.authority.list_certificates() if item.role == "worker"]
    if listed_names and not any(item.name in listed_names for item in workers):
        raise InvalidInputError(
            f"none of the {len(listed_names)} listed names, such as {min(listed_names)!r}, is a worker of "
            "this cluster: list the names that were given to `privmm worker token` or `enroll`"
        )
    newest_certificates = {item.name: item for item in workers if not item.is_revoked}
    joined_at = {
        item.subject: item.recorded_at for item in client.list_audit_events() if item.action == "join"
    }

    def is_newcomer(item: IssuedCertificate) -> bool:
        has_unused_token = now < (item.token_expires_at or 0) and joined_at.get(item.name, 0) < item.issued_at
        is_recent = now < max(item.issued_at, joined_at.get(item.name, 0)) + grace_s
        return has_unused_token or (is_recent and states.get(item.name) != "offline")

    valid_names = {item.name for item in workers if not item.is_revoked and item.expires_at > now}
    unlisted_names = set(newest_certificates).difference(listed_names)
    pending_names = {name for name in unlisted_names if is_newcomer(newest_certificates[name])}
    return Reconciliation(
        renewed=sorted(valid_names.intersection(listed_names)),
        revoked=sorted(unlisted_names - pending_names),
        pending=sorted(pending_names),
        unusable=sorted(set(listed_names) - valid_names),
    )


def check_list_is_complete(client: Client, plan: Reconciliation) -> None:
    """A reclaimed machine is offline, so a list that omits many connected workers is truncated or old."""
    workers = client.list_workers()
    active_names = {worker.name for worker in workers if worker.state == "active"}
    omitted_names = active_names.intersection(plan.revoked + plan.pending)
    if len(omitted_names) > max(1, _MAX_UNLISTED_FRACTION * len(active_names)):
        cause = f"it omits {len(omitted_names)} of {len(active_names)} connected workers"
    elif not active_names and sum(worker.name in plan.revoked for worker in workers) > 1:
        cause = "no worker is connected to compare it with, as during a failover"
    else:
        return
    raise InvalidInputError(
        f"no worker was revoked, because the list may be incomplete: {cause}. "
        "If it is complete, confirm that with --allow-connected"
    )
