"""JSON requests and replies of the operators' part of the client API."""

from typing import Annotated, Literal

import msgspec

from privmm.config import CollusionThreshold, Endpoint, HolderRatio, Policy
from privmm.planning.paths import DataPath
from privmm.protocol.api import JobState, Reply, Request
from privmm.protocol.batch_api import BatchInfo, Bottleneck
from privmm.protocol.enrollment_api import MAX_RENEWAL_S, WORKER_LIFETIME_S
from privmm.protocol.status_api import JobPhase, JobRow, Workload

HOLD_LIFETIME_S = 300.0
MAX_RESTORE_ENTRY_COUNT = 120
MAX_RESTORE_OWNER_COUNT = 4096

WorkerState = Literal["active", "offline", "excluded"]
PeerRoleState = Literal["none", "active", "stopped"]
PeerPortState = Literal["reachable", "unreachable", "untested", "none"]
ErasureState = Literal["requested", "started", "finished", "failed"]
WorkerName = Annotated[str, msgspec.Meta(max_length=63)]


class ExcludeRequest(Request, frozen=True):
    reason: Annotated[str, msgspec.Meta(max_length=1000)] = "excluded by an operator"


class ReinstateRequest(Request, frozen=True):
    reason: Annotated[str, msgspec.Meta(max_length=1000)] = ""


class Revocation(Request, frozen=True):
    serial: Annotated[str, msgspec.Meta(pattern="^[1-9a-f][0-9a-f]{0,39}$")]
    """In lower-case hexadecimal, without leading zeros."""
    role: Literal["", "coordinator", "etcd", "worker", "client"] = ""
    name: WorkerName = ""
    lapses_at: float | None = None
    """By when every certificate with this serial has expired. None keeps the revocation for good."""
    tokens_before: float = 0.0
    """No token or key of this worker that was issued before then is admitted, whatever its serial."""

    def has_lapsed(self, now: float) -> bool:
        return self.lapses_at is not None and self.lapses_at < now


class RevocationRequest(Request, frozen=True):
    revocations: list[Revocation]
    deferred: tuple[Revocation, ...] = ()
    """Of coordinators that must be drained first."""


class RenewalRequest(Request, frozen=True):
    names: list[WorkerName]
    lifetime_s: Annotated[float, msgspec.Meta(gt=0, le=MAX_RENEWAL_S)] = WORKER_LIFETIME_S


class ForgetRequest(Request, frozen=True):
    names: list[WorkerName] | None = None
    """None selects every worker that can be forgotten."""


class BackupEntry(msgspec.Struct, frozen=True, array_like=True):
    """A record of the metadata store."""

    prefix: str
    name: str
    value: bytes


class RestoreRequest(Request, frozen=True):
    hold_id: str | None = None
    """The hold under which the chunks were stored. None only checks that a restore could begin."""
    revoked_serials: frozenset[str] = frozenset()
    """Those of the backup that may be coordinators'."""
    owner_ids: Annotated[tuple[str, ...], msgspec.Meta(max_length=MAX_RESTORE_OWNER_COUNT)] = ()
    """The chunks of these owners follow. They are deleted again if their records do not."""


class RestoreEntries(Request, frozen=True):
    entries: Annotated[list[BackupEntry], msgspec.Meta(max_length=MAX_RESTORE_ENTRY_COUNT)]


class ClusterPolicy(Policy, frozen=True, kw_only=True):
    data_path: DataPath = "auto"


class PolicyChange(Request, frozen=True):
    """An absent setting keeps its value."""

    collusion_threshold: CollusionThreshold | msgspec.UnsetType = msgspec.UNSET
    entropy_device: Annotated[str, msgspec.Meta(pattern="^/", max_length=4096)] | msgspec.UnsetType | None = (
        msgspec.UNSET
    )
    max_holder_ratio: HolderRatio | msgspec.UnsetType = msgspec.UNSET
    data_path: DataPath | msgspec.UnsetType = msgspec.UNSET
    allow_weaker: bool = False


class WorkerInfo(Reply, frozen=True, kw_only=True):
    name: str
    state: WorkerState
    point: int
    macs_per_second: float = 0.0
    link_bytes_per_second: float = 0.0
    accepted_piece_count: int = 0
    excluded_at: float | None = None
    evidence: str | None = None
    job_id: str | None = None
    is_revoked: bool = False
    is_usable: bool = False
    """Whether it takes tasks. An active worker does not while it shuts down, or cannot reach a shard."""
    certificate_expires_at: float | None = None
    """Known while the worker is connected."""
    serial: str = ""
    """Of the certificate with which it last connected."""
    peer_roles: PeerRoleState = "none"
    """`none` without a peer port. `stopped` while it may not collect, or neither deal nor collect."""
    peer_port: PeerPortState = "none"
    """`reachable` once a peer has connected to it. Until then, `unreachable` if one has failed to."""
    seen_at: float | None = None
    """When it was last connected. None while it is."""


class WorkerQuery(Request, frozen=True):
    settled: bool = False
    """Answer 503 if no leader answers, and wait for the workers to reconnect to a new one."""


class UploadInfo(Reply, frozen=True, kw_only=True):
    """An upload that is neither committed nor aborted."""

    matrix_id: str
    expires_at: float


class AuditEvent(Reply, frozen=True, kw_only=True):
    recorded_at: float
    action: str
    subject: str
    actor: str
    detail: str
    job_id: str | None = None


class CoordinatorInfo(Reply, frozen=True, kw_only=True):
    """A coordinator that has served, and is not retired. The measurements are 0 unless `is_reachable`."""

    name: str
    endpoint: Endpoint
    shard_count: int
    is_retiring: bool
    is_reachable: bool = False
    is_leader: bool = False
    version: str = ""
    load_average: float = 0.0
    cpu_count: int = 0
    disk_free_bytes: int = 0
    disk_total_bytes: int = 0
    """Both are of the file system that holds the chunks, which may be a mount inside the data directory."""
    metadata_disk_free_fraction: float | None = None
    """Of the data directory's own file system."""
    connected_worker_count: int = 0
    min_shard_worker_count: int = 0
    """The workers that are connected to the shard that has the fewest."""
    cpu_s: float = 0.0
    """CPU time of the main process, its shards and its etcd member, since they started."""
    sent_bytes: int = 0
    """Shares sent to workers, since the shards started."""
    received_bytes: int = 0
    peer_bytes: int = 0
    """What workers sent each other for these shards."""
    open_stripe_count: int = 0


class ReplicationInfo(Reply, frozen=True, kw_only=True):
    is_healthy: bool
    """Whether every chunk has all its copies and every etcd member votes, so a coordinator may be stopped."""
    chunk_count: int
    under_replicated_count: int
    """Chunks that lack a copy. One on an absent coordinator or a disk without inventory does not count."""
    chunks_by_holder: dict[str, int]
    """A retiring coordinator can be stopped once its name is no longer a key."""
    pending_inventories: list[str]
    unavailable_etcd_members: list[str] = msgspec.field(default_factory=list)
    """The hosted members that are stopped, cut off or still rejoining."""


class RetirementStatus(Reply, frozen=True, kw_only=True):
    """What the cluster still needs a retiring coordinator for."""

    can_stop: bool
    is_retiring: bool = True
    """False before a retirement, and after its cancellation."""
    chunk_count: int
    unavailable_owners: list[str] = msgspec.field(default_factory=list)
    """The matrices and jobs of the remaining chunks, once none of those has an intact live holder."""
    is_etcd_member: bool
    lacks_etcd_replacement: bool
    """Whether fewer than three other members vote, so that this one cannot be removed."""
    erasure_state: ErasureState | None = None
    """It is "finished" once the chunks, etcd files and keys are deleted, and the certificates revoked."""
    erasure_error: str = ""


class ClusterStatus(Reply, frozen=True, kw_only=True):
    collusion_threshold: int
    coordinators: list[CoordinatorInfo]
    replication: ReplicationInfo
    worker_counts: dict[WorkerState, int]
    job_counts: dict[JobState, int]
    matrix_count: int
    is_restoring: bool = False
    """Whether a restore is unfinished. No coordinator leads then, so no worker is active."""
    can_run_jobs: bool = False
    """Whether the metadata store takes writes, and a leader has the workers that a private job needs."""
    metadata_error: str | None = None
    """The alarms of etcd, which then refuses writes."""
    delay_causes: list[str] = msgspec.field(default_factory=list)
    """Each known cause of a job's delay, once."""
    problems: list[str] = msgspec.field(default_factory=list)
    """Of the cluster itself. One that stops all jobs is first."""
    batch_problems: list[str] = msgspec.field(default_factory=list)
    """Of the unresolved batches: those that had a failure or stopped in the last day, and have no rerun."""
    failed_product_count: int = 0
    """Of the unresolved batches."""
    usable_worker_count: int = 0
    """Workers that share a point count as one."""
    launchable_worker_count: int = 0
    """How many workers the running fleet controllers launch once a job is queued."""
    peer_port_counts: dict[PeerPortState, int] = msgspec.field(default_factory=dict)
    """Of the active workers."""
    phase_counts: dict[JobPhase, int] = msgspec.field(default_factory=dict)
    workload: Workload = Workload()
    bottleneck: Bottleneck | None = None
    """What limits the present work. None without any."""
    bottleneck_advice: str | None = None
    batches: list[BatchInfo] = msgspec.field(default_factory=list)
    """The running batches, the unresolved ones, and the five others that ended last."""
    batch_count: int = 0


class Overview(Reply, frozen=True, kw_only=True):
    """The content of the status page."""

    generated_at: float
    cluster: ClusterStatus
    workers: list[WorkerInfo]
    jobs: list[JobRow]
    matching_job_count: int
    """The jobs that the query selects, of which `jobs` is one page."""
    matching_phase_counts: dict[JobPhase, int]
    """The jobs that the query's search selects, whatever its phase."""
    may_read_audit_trail: bool
    """Whether the caller is an operator. Otherwise the lists of events are empty."""
    audit_events: list[AuditEvent]
    data_audit_events: list[AuditEvent]
    """The reads and deletions, which `audit_events` leaves out."""


class Health(Reply, frozen=True, kw_only=True):
    status: Literal["ok", "degraded"]
    problems: list[str]
