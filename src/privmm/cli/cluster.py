"""`privmm cluster ...`"""

import contextlib
import time
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from privmm.cli.connection import Target, check_fleet_size, pass_client, pass_target
from privmm.cli.options import (
    ADDRESS,
    DIRECTORY,
    EXISTING_DIRECTORY,
    POSITIVE_INTEGER,
    POSITIVE_NUMBER,
    SIZE,
    add_option,
    combine_options,
    directory_option,
    fleet_options,
    json_option,
)
from privmm.cli.output import (
    format_size,
    format_time,
    print_json,
    print_json_error,
    print_line,
    print_record,
    print_records,
)
from privmm.config import Endpoint
from privmm.errors import ClusterUnavailableError, classify_error

if TYPE_CHECKING:
    from privmm.client import Client
    from privmm.client.backup import BackupSummary
    from privmm.deploy.local.settings import LocalOptions

group = click.Group("cluster", help="Create, start, stop and inspect a cluster.")

_HOLDER_RATIO_HELP = "The limit on a sharing's holders, as a multiple of its planned fleet."

_settings_options = combine_options(
    fleet_options,
    add_option(
        "--shard-count",
        "shards_per_coordinator",
        type=POSITIVE_INTEGER,
        help="Shard processes of each coordinator. Default: 1, or sized to the machine for a local cluster.",
    ),
    add_option("--shard-memory", "shard_memory_bytes", type=SIZE, help="Memory budget of each shard."),
    add_option("--worker-memory", "worker_memory_bytes", type=SIZE, help="Memory budget of each worker."),
    add_option("--worker-disk", "worker_disk_bytes", type=SIZE, help="Disk for each worker's shares."),
    add_option(
        "--entropy-device", metavar="PATH", help="Read masks from this device, in place of AES-256-CTR."
    ),
    add_option(
        "--max-holder-ratio", type=click.FloatRange(min=1), help=f"{_HOLDER_RATIO_HELP} Default: 1.25."
    ),
    add_option(
        "--sharing-lifetime-s", type=POSITIVE_NUMBER, help="How long shares are reused. Default: 24 hours."
    ),
)


def _check_local_fleet(directory: Path, options: "LocalOptions") -> None:
    settings = options.resolve_settings(directory)
    if settings.local_worker_count:  # With none, the workers are started separately.
        check_fleet_size(settings.local_worker_count, settings.collusion_threshold)


@group.command("init")
@directory_option
@click.option(
    "--address", "addresses", type=ADDRESS, multiple=True, help="A coordinator's address; repeat it."
)
@add_option("--bind-host", help="The IP address on which coordinators listen. Default: 127.0.0.1.")
@add_option("--etcd-url", "etcd_urls", multiple=True, help="A client URL of an external etcd; repeat it.")
@add_option("--etcd-credential", type=EXISTING_DIRECTORY, help="ca.pem, certificate.pem and key.pem for it.")
@_settings_options
def initialize_cluster(
    directory: Path,
    addresses: tuple[Endpoint, ...],
    bind_host: str | None,
    etcd_urls: tuple[str, ...],
    etcd_credential: Path | None,
    **fields: Any,
) -> None:
    """Create the certificate authority and the configuration.

    With --address, write a directory for each coordinator, to copy to its machine. Without it, configure
    a local cluster for `privmm cluster up`.
    """
    from privmm.deploy.deployment import Deployment, get_node_directory, get_profile_path
    from privmm.deploy.local.settings import LocalOptions, assign_ports
    from privmm.deploy.ports import PortReserver
    from privmm.deploy.remote_settings import create_remote_settings

    if not addresses:
        if bind_host or etcd_urls or etcd_credential:
            raise click.UsageError("--bind-host, --etcd-url and --etcd-credential need --address")
        options = LocalOptions(**fields)
        _check_local_fleet(directory, options)
        with contextlib.closing(PortReserver()) as ports:
            Deployment.create(directory, assign_ports(options.resolve_settings(directory), ports))
        print_line(f"Created a local cluster in {directory}. Start it with `privmm cluster up`.")
        return
    if fields.pop("workers") is not None or fields.pop("coordinators") is not None:
        raise click.UsageError(
            "--workers and --coordinators configure a local cluster: omit them with --address"
        )
    if fields["collusion_threshold"] is None:
        raise click.UsageError("--collusion-threshold is required with --address")
    if bool(etcd_urls) != bool(etcd_credential):
        raise click.UsageError("--etcd-url and --etcd-credential must be given together")
    fields["shard_count"] = fields.pop("shards_per_coordinator")
    settings = create_remote_settings(addresses, bind_host, etcd_urls, **fields)
    Deployment.create(directory, settings, etcd_credential)
    print_line(
        f"Created a cluster in {directory}. Keep that directory private: it holds the authority's key."
    )
    for name, endpoint in settings.coordinators.items():
        print_line(f"Copy {get_node_directory(directory, 'coordinator', name)} to {endpoint.host}.")
    print_line(f"The client profile is {get_profile_path(directory)}.")


@group.command("up")
@directory_option
@_settings_options
@add_option("--foreground", is_flag=True, help="Run until Ctrl-C, in place of returning.")
def start_cluster(directory: Path, foreground: bool, **fields: Any) -> None:
    """Start a local cluster, and create it if necessary."""
    from privmm.deploy.deployment import Deployment, get_profile_path
    from privmm.deploy.local.background import is_cluster_running, serve_cluster, start_background_cluster
    from privmm.deploy.local.identities import find_operator_profile
    from privmm.deploy.local.settings import LocalOptions

    options = LocalOptions(**fields)
    _check_local_fleet(directory, options)

    def report_ready() -> None:
        path = find_operator_profile(Deployment.load(directory)) or get_profile_path(directory)
        print_line(f"The cluster is running. Its client profile is {path}.")

    if is_cluster_running(directory) and not foreground:
        if options != LocalOptions():
            raise click.ClickException(
                "the cluster is running: stop it with `privmm cluster down` to change settings"
            )
    elif foreground:
        serve_cluster(directory, options, report_ready)
        return
    else:
        start_background_cluster(directory, options)
    report_ready()


@group.command("down")
@directory_option
def stop_cluster(directory: Path) -> None:
    """Stop a local cluster. Its matrices and jobs stay on disk."""
    from privmm.deploy.local.background import stop_background_cluster

    has_stopped = stop_background_cluster(directory)
    print_line("The cluster has stopped." if has_stopped else f"No cluster is running in {directory}.")


@group.command("status")
@json_option
@pass_target
def show_status(target: Target, as_json: bool) -> None:
    """Show the problems, batches, coordinators, workers and jobs. Exit with 1 if no job could run."""
    from privmm.cli.cluster_status import print_overview

    try:
        with target.connect() as client:
            overview = client.get_overview(limit=0)
    except ClusterUnavailableError as error:  # A script that polls the status needs no case for an outage.
        print_json_error(str(error), classify_error(error), can_run_jobs=False, coordinators=[])
        raise
    if as_json:
        print_json(overview.cluster)
    else:
        print_overview(overview)
    if not overview.cluster.can_run_jobs:
        raise click.exceptions.Exit(1)


@group.command("policy")
@json_option
@pass_client
def show_policy(client: "Client", as_json: bool) -> None:
    """Show the collusion threshold, the entropy device, the holder ratio and the data path."""
    print_record(client.get_policy(), as_json)


@group.command("set-policy")
@click.option("--collusion-threshold", "-T", type=POSITIVE_INTEGER, help="The new collusion threshold.")
@click.option(
    "--entropy-device", metavar="PATH", help="The device's absolute path, or `none` for AES-256-CTR."
)
@click.option("--max-holder-ratio", type=click.FloatRange(min=1), help=_HOLDER_RATIO_HELP)
@click.option(
    "--data-path",
    type=click.Choice(["auto", "direct", "peers", "dealt", "collected"]),
    help="Whether workers deal shares and collect pieces: where that is faster, never, both, or only one.",
)
@click.option("--allow-weaker", is_flag=True, help="Confirm a change that weakens privacy.")
@pass_target
def set_policy(target: Target, allow_weaker: bool, **fields: Any) -> None:
    """Change the policy of the running cluster, and delete the sharings that are below it."""
    changes = {key: None if value == "none" else value for key, value in fields.items() if value is not None}
    if not changes:
        raise click.UsageError(
            "give --collusion-threshold, --entropy-device, --max-holder-ratio or --data-path"
        )
    with target.connect() as client:
        policy = client.set_policy(allow_weaker=allow_weaker, **changes)
        if deployment := target.find_deployment(client):
            deployment.save_policy(policy)
    print_record(policy, as_json=False)
    print_line("The policy is in force. Copy all but data_path to each coordinator.toml on another machine.")


@group.command("confirm-access")
@pass_target
def confirm_access(target: Target) -> None:
    """Resume a restored cluster that has lost changes of access.

    The cluster directory's revocations are sent first. Repeat other revocations, and exclusions, yourself.
    """
    from privmm.deploy.fleet import send_revocations

    with target.connect() as client:
        if deployment := target.find_deployment(client):
            send_revocations(deployment, client)
        client.confirm_access()
        print_record(client.get_policy(), as_json=False)
    print_line("Jobs may run, under this policy and the present revocations and exclusions.")
    if deployment is None:
        print_line("Run `privmm credential sync` in the cluster directory, to repeat its revocations.")


def _describe_backup(summary: "BackupSummary") -> str:
    return (
        f"{summary.matrix_count} matrices and {summary.job_count} jobs ({format_size(summary.size_bytes)}) "
        f"as of {format_time(summary.created_at)}"
    )


@group.command("backup")
@click.argument("output_directory", type=DIRECTORY)
@pass_client
def create_backup(client: "Client", output_directory: Path) -> None:
    """Copy the running cluster's matrices, jobs and records to a new directory, in plaintext."""
    print_line(f"Saved {_describe_backup(client.create_backup(output_directory))} in {output_directory}.")


@group.command("restore")
@click.argument("backup_directory", type=EXISTING_DIRECTORY)
@pass_target
def restore_backup(target: Target, backup_directory: Path) -> None:
    """Load a backup into a running, empty cluster. Revocations since the backup stay in force."""
    from privmm.client.backup import UnderReplicatedError
    from privmm.deploy.fleet import restore_renewals, send_revocations

    def synchronize_deployment() -> None:
        if deployment:
            deployment.save_policy(client.get_policy())
            restore_renewals(deployment, client)

    with target.connect() as client:
        if deployment := target.find_deployment(client):
            send_revocations(deployment, client)
        try:
            summary = client.restore_backup(backup_directory)
        except UnderReplicatedError:
            synchronize_deployment()
            raise
        synchronize_deployment()
    print_line(f"Restored {_describe_backup(summary)}.")


@group.command("uploads")
@json_option
@pass_client
def list_uploads(client: "Client", as_json: bool) -> None:
    """List the open uploads. A running client renews its own, so an abandoned one has the earliest expiry."""
    columns = {
        "ID": lambda upload: upload.matrix_id,
        "EXPIRES": lambda upload: format_time(upload.expires_at),
    }
    print_records(client.list_uploads(), columns, as_json)


@group.command("abort-upload")
@click.argument("matrix_ids", nargs=-1, required=True)
@pass_client
def abort_uploads(client: "Client", matrix_ids: tuple[str, ...]) -> None:
    """Abort open uploads, and free their disk space. A client that still runs one gets an error."""
    if unknown_ids := set(matrix_ids) - {upload.matrix_id for upload in client.list_uploads()}:
        raise click.ClickException(f"no open upload has the ID {', '.join(sorted(unknown_ids))}")
    for matrix_id in matrix_ids:
        client.abort_upload(matrix_id)
        print_line(f"Aborted {matrix_id}.")


@group.command("audit")
@json_option
@pass_client
def list_audit_events(client: "Client", as_json: bool) -> None:
    """List the changes of workers, credentials, coordinators and the policy, and the accesses to data."""
    columns = {
        "TIME": lambda event: format_time(event.recorded_at),
        "ACTION": lambda event: event.action,
        "SUBJECT": lambda event: event.subject,
        "ACTOR": lambda event: event.actor,
        "DETAIL": lambda event: event.detail,
    }
    print_records(client.list_audit_events(), columns, as_json)


class _PortOption(click.Option):
    def resolve_envvar_value(self, context: click.Context) -> str | None:
        """For a service named privmm, Kubernetes sets PRIVMM_PORT to a URL such as tcp://10.0.0.1:7700."""
        value = super().resolve_envvar_value(context)
        return None if value and "://" in value else value


@group.command("dashboard")
@add_option(
    "--port",
    cls=_PortOption,
    type=click.IntRange(0, 65535),
    default=0,
    help="A port on 127.0.0.1; 0 picks a free one.",
)
@add_option("--no-browser", is_flag=True, help="Only print the URL.")
@pass_client
def serve_dashboard(client: "Client", port: int, no_browser: bool) -> None:
    """Serve the status page to a local browser until Ctrl-C."""
    import webbrowser

    from privmm.client import serve_status_page

    client.get_cluster_status()
    with serve_status_page(client, port) as url, contextlib.suppress(KeyboardInterrupt):
        print_line(url)
        if not no_browser:
            webbrowser.open(url)
        while True:
            time.sleep(1)
