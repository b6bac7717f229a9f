"""Whether a coordinator may be revoked. The command and the API both ask."""

from collections.abc import Collection

from privmm.protocol.operations_api import ClusterStatus

COORDINATOR_ROLES = ("coordinator", "etcd")


def find_revocation_conflict(
    status: ClusterStatus, name: str, revoked_names: Collection[str], etcd_host_names: Collection[str]
) -> str | None:
    """Return why the cluster cannot lose coordinator `name` for good, beside those of `revoked_names`."""
    replication, coordinators = status.replication, {info.name: info for info in status.coordinators}
    holder_names = {holder for holder, count in replication.chunks_by_holder.items() if count}
    if name not in coordinators and name not in holder_names:
        return None
    live_names = {other for other, info in coordinators.items() if info.is_reachable}
    remaining_names = live_names - {name, *revoked_names}
    if sum(not coordinators[other].is_retiring for other in remaining_names) < 2:
        return "two other coordinators must remain, so add or start one first"
    host_names = coordinators.keys() & etcd_host_names
    voter_names = (host_names & remaining_names) - set(replication.unavailable_etcd_members)
    # A retiring host's member may be removed already, or at any time.
    for names in (host_names, {host for host in host_names if not coordinators[host].is_retiring}):
        if name in names and 2 * len(voter_names & names) <= len(names):
            return "etcd would lose its quorum, so first replace or start the other hosts of etcd"
    silent_names = holder_names - live_names - {name}  # Their copies count until their leases expire.
    is_repairing = replication.under_replicated_count or replication.pending_inventories or silent_names
    # A coordinator that was just revoked still counts as a holder, and may still take new chunks.
    if (is_repairing and name in holder_names) or not (live_names | holder_names).isdisjoint(revoked_names):
        return "it may hold the last copy of a chunk, so repeat this once replication is healthy"
    return None
