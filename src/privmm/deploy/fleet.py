"""Operations that change both the registry and the running cluster. The registry always changes first."""

import time
from collections.abc import Collection

import msgspec

from privmm.client import Client
from privmm.deploy.deployment import Deployment
from privmm.errors import InvalidInputError


class Reconciliation(msgspec.Struct, frozen=True):
    """Worker names, by what a reconciliation does with them."""

    renewed: list[str]
    revoked: list[str]
    pending: list[str]
    """Unlisted, with a valid token and not yet seen. Their machines may still be starting."""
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
    deployment: Deployment, client: Client, listed_names: Collection[str]
) -> Reconciliation:
    now, seen_names = time.time(), {worker.name for worker in client.list_workers()}
    workers = [item for item in deployment.authority.list_certificates() if item.role == "worker"]
    if listed_names and not any(item.name in listed_names for item in workers):
        raise InvalidInputError(
            f"none of the {len(listed_names)} listed names, such as {min(listed_names)!r}, is a worker of "
            "this cluster: list the names that were given to `privmm worker token` or `enroll`"
        )
    workers = [item for item in workers if not item.is_revoked]
    valid_names = {item.name for item in workers if item.expires_at > now}
    pending_names = {item.name for item in workers if (item.token_expires_at or 0) > now} - seen_names
    unlisted_names = {item.name for item in workers}.difference(listed_names)
    return Reconciliation(
        renewed=sorted(valid_names.intersection(listed_names)),
        revoked=sorted(unlisted_names - pending_names),
        pending=sorted(unlisted_names & pending_names),
        unusable=sorted(set(listed_names) - valid_names),
    )
