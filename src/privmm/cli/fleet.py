"""The `privmm worker ...` commands that admit, renew and remove the machines of a fleet."""

import dataclasses
import json
import re
import secrets
from typing import TYPE_CHECKING, BinaryIO

import click

from privmm.cli.connection import Target, pass_target
from privmm.cli.options import POSITIVE_INTEGER, add_option, json_option
from privmm.cli.output import print_json, print_line
from privmm.errors import InvalidInputError, PrivmmError

if TYPE_CHECKING:
    from privmm.deploy.credentials.tokens import JoinToken

_DAY_S = 24 * 3600
_REVOCATION_TIMEOUT_S = 5.0
"""Creating a token needs no running cluster."""
_renewal_option = click.option(
    "--lifetime-days",
    type=click.FloatRange(0, 30, min_open=True),
    default=1.0,
    help="Validity of the renewed certificates, from now.",
)


@click.command("token")
@click.argument("names", nargs=-1)
@click.option("--count", type=POSITIVE_INTEGER, help="Create this many, with generated names.")
@click.option(
    "--lifetime-s",
    type=click.FloatRange(0, _DAY_S, min_open=True),
    default=3600.0,
    help="How long a token can be used.",
)
@json_option
@pass_target
def create_tokens(
    target: Target, names: tuple[str, ...], count: int | None, lifetime_s: float, as_json: bool
) -> None:
    """Print a single-use join token for each worker, one a line. Give each to one machine only.

    A known name keeps its evaluation point and any exclusion, and its earlier keys and tokens are revoked.
    With a provisioner's profile, the cluster signs the tokens, and a failure prints those before it.
    """
    from privmm.deploy.credentials.authority import validate_name
    from privmm.deploy.provisioner import create_token

    if names and count:
        raise click.UsageError("one name is one identity: omit NAMES to use --count")
    if not target.uses_api_for_tokens():
        return _print_tokens(_create_registry_tokens(target, names, count or 1, lifetime_s), as_json)
    if len(set(names)) < len(names):
        raise InvalidInputError("NAMES repeats a name, and a name has one token at a time")
    for name in names:
        validate_name(name)
    tokens: list[JoinToken] = []
    try:
        with target.connect() as client:
            for name in names or (f"worker-{secrets.token_hex(6)}" for _ in range(count or 1)):
                tokens.append(create_token(client, name, lifetime_s))
    finally:  # Each token has already replaced its name's key, and counts toward the limit.
        if tokens:
            _print_tokens(tokens, as_json)


def _print_tokens(tokens: "list[JoinToken]", as_json: bool) -> None:
    if as_json:
        print_json(
            [
                {"name": t.identity.name, "expires_at": t.identity.expires_at, "token": t.encode()}
                for t in tokens
            ]
        )
    else:
        for token in tokens:
            print_line(token.encode())


def _create_registry_tokens(
    target: Target, names: tuple[str, ...], count: int, lifetime_s: float
) -> "list[JoinToken]":
    from privmm.deploy import fleet
    from privmm.deploy.deployment import Deployment

    deployment = Deployment.load(target.directory)
    new_names = deployment.register_identities("worker", names or [None] * count, requires_free_names=False)
    is_replacement = bool(deployment.authority.select_unrevoked_names("worker", names))
    tokens = deployment.create_tokens(new_names, lifetime_s)
    # Only the cluster knows whether a name that is new here has a key from a provisioner.
    timeout_s = min(target.retry_timeout_s, _REVOCATION_TIMEOUT_S / (1 if is_replacement else 5))
    try:
        if names:
            with dataclasses.replace(target, retry_timeout_s=timeout_s).connect() as client:
                if is_replacement:
                    fleet.send_revocations(target.load_deployment(client), client)
                if target.find_deployment(client):
                    fleet.revoke_provisioned_keys(client, names)
    except PrivmmError as error:
        if is_replacement:
            print_line(
                "The replaced keys work until their new tokens join, or you run `privmm credential sync`: "
                f"{error}",
                is_diagnostic=True,
            )
    return tokens


@click.command("renew")
@click.argument("names", nargs=-1, required=True)
@_renewal_option
@pass_target
def renew_workers(target: Target, names: tuple[str, ...], lifetime_days: float) -> None:
    """Extend workers' certificates. Each running worker fetches its new one before the old one expires."""
    from privmm.deploy import fleet

    with target.connect() as client:
        if target.uses_api_for_tokens():
            client.renew_workers(list(names), lifetime_days * _DAY_S)
        else:
            fleet.renew_workers(target.load_deployment(client), client, names, lifetime_days * _DAY_S)
    print_line(f"Renewed {', '.join(names)}.")


def _read_names(file: BinaryIO) -> set[str]:
    """Accept names that white space or commas separate, or a JSON array of them."""
    from privmm.deploy.credentials.authority import validate_name

    content = file.read()
    try:
        text = content.decode(json.detect_encoding(content)).strip()
        names = json.loads(text) if text.startswith("[") else re.findall(r"[^\s,]+", text)
    except ValueError as error:
        raise InvalidInputError(f"cannot read the list of workers: {error}") from error
    for name in names:
        if not isinstance(name, str):
            raise InvalidInputError(
                f"a JSON list of workers must hold only names, not a {type(name).__name__}"
            )
        validate_name(name)
    return set(names)


@click.command("reconcile")
@click.argument("file", type=click.File("rb"))
@_renewal_option
# These two revoke running workers. They are off because a truncated list would then end the fleet: use them
# to shrink or end it on purpose. See journal/enrollment.md.
@click.option("--allow-empty", is_flag=True, help="Accept an empty list, which revokes every worker.")
@click.option("--allow-connected", is_flag=True, help="Accept a list that omits many connected workers.")
@click.option(
    "--grace-s",
    type=click.FloatRange(min=0),
    default=900.0,
    help="Keep an unlisted worker for this long after it was enrolled or joined.",
)
@add_option("--dry-run", is_flag=True, help="Only print what would change.")
@json_option
@pass_target
def reconcile_workers(
    target: Target,
    file: BinaryIO,
    lifetime_days: float,
    allow_empty: bool,
    allow_connected: bool,
    grace_s: float,
    dry_run: bool,
    as_json: bool,
) -> None:
    """Renew the workers that FILE lists, and revoke the keys of all others, except new ones.

    FILE, or - for standard input, holds the names of the machines that the provider still runs for you.
    """
    from privmm.deploy import fleet

    names = _read_names(file)
    if not names and not allow_empty:
        raise InvalidInputError(
            "the list is empty, which revokes every worker: confirm that with --allow-empty"
        )
    with target.connect() as client:
        deployment = target.load_deployment(client)
        plan = fleet.classify_listed_names(deployment, client, names)
        if not dry_run:  # Also for a list that is then refused, so that no listed worker expires.
            fleet.renew_workers(deployment, client, plan.renewed, lifetime_days * _DAY_S)
        plan, workers = fleet.plan_revocations(deployment, client, plan, grace_s)
        if names and not allow_connected:
            fleet.check_list_is_complete(workers, plan)
        if not dry_run:
            fleet.revoke_workers(deployment, client, plan.revoked)
    if as_json:
        print_json(plan)
        return
    print_line(f"{'Would renew' if dry_run else 'Renewed'}: {len(plan.renewed)} workers")
    for label, group in (
        ("Would revoke" if dry_run else "Revoked", plan.revoked),
        ("Not listed, but kept because they are new", plan.pending),
        ("Listed, but without a valid credential", plan.unusable),
    ):
        if group:
            print_line(f"{label}: {', '.join(group)}")


commands = [create_tokens, renew_workers, reconcile_workers]
