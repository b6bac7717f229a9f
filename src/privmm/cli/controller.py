"""`privmm fleet ...`"""

import contextlib
import logging
from typing import TYPE_CHECKING, Any

import click

from privmm.cli.connection import pass_client
from privmm.cli.options import POSITIVE_NUMBER, add_option
from privmm.errors import InvalidInputError

if TYPE_CHECKING:
    from privmm.client import Client

group = click.Group("fleet", help="Rent workers while there is work.")


@group.command("run")
@add_option("--launch", metavar="CMD", required=True, help="Starts a machine's worker.")
@add_option("--terminate", metavar="CMD", required=True, help="Releases a machine.")
@add_option("--list", metavar="CMD", required=True, help="Prints the live machines' names.")
@add_option(
    "--max-workers", "max_worker_count", type=click.IntRange(min=0), required=True, help="Never run more."
)
@add_option(
    "--idle-timeout-s", type=click.FloatRange(min=0), default=300.0, help="Release workers idle this long."
)
@add_option("--names", default="", help="Machines reserved for this fleet. Default: <client>-<hash>-<index>.")
@add_option("--command-timeout-s", type=POSITIVE_NUMBER, default=60.0, help="Kill a command after this long.")
@add_option(
    "--join-timeout-s",
    type=click.FloatRange(0, 3600, min_open=True),
    help="Replace a machine that takes longer to join. Default: 3 times the slowest recent join.",
)
@pass_client
def run_fleet(client: "Client", names: str, max_worker_count: int, **options: Any) -> None:
    """Keep the fleet at the size that the queue needs, until SIGTERM.

    Each CMD is a shell command. --launch and --terminate get PRIVMM_WORKER_NAME in their environment, and
    --launch also PRIVMM_JOIN. The same command continues with the machines of an earlier one.
    """
    from privmm.deploy.controller.runner import Commands, FleetController
    from privmm.deploy.controller.state import FleetSettings
    from privmm.deploy.credentials.authority import validate_name
    from privmm.protocol.authorization import has_role
    from privmm.protocol.identity import load_identity
    from privmm.runtime import configure_logging

    identity, name_list = load_identity(client.config.credential_directory), names.replace(",", " ").split()
    if not has_role(identity, "provisioner"):
        raise InvalidInputError(f"this command needs the provisioner role, which {identity.name} lacks")
    for name in name_list:
        validate_name(name)
    configure_logging()
    if max_worker_count > identity.max_worker_count:
        max_worker_count = int(identity.max_worker_count)
        logging.getLogger(__name__).warning("limited_by_credential", extra={"limit": max_worker_count})
    commands = Commands(**{name: options.pop(name) for name in ("launch", "terminate", "list")})
    # A name is the only proof of a machine's owner. `name_serial` differs for each cluster and credential.
    name_prefix = f"{identity.name[:48]}-{identity.name_serial[-8:]}"
    settings = FleetSettings(max_worker_count, name_prefix=name_prefix, names=name_list, **options)
    with contextlib.suppress(KeyboardInterrupt):
        FleetController(client, settings, commands).run()
