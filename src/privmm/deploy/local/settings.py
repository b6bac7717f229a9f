"""The settings and the directory of a local cluster, new or reopened."""

import numbers
import os
import sys
from pathlib import Path
from typing import Annotated, Any

import msgspec

from privmm import machine
from privmm.config import DEFAULT_MAX_HOLDER_RATIO, Endpoint, HolderRatio, NonNegative, Positive, count_ports
from privmm.deploy.deployment import (
    SETTINGS_FILE_NAME,
    ClusterSettings,
    Deployment,
    choose_etcd_members,
    get_node_directory,
)
from privmm.deploy.local.identities import is_disabled
from privmm.deploy.ports import LOOPBACK_HOST, PortReserver
from privmm.errors import InvalidInputError
from privmm.private_files import is_locked

_DEFAULT_WORKER_COUNT = 6


def _check_number(name: str, value: object, number_type: Any) -> Any:
    if isinstance(value, numbers.Real) and not isinstance(value, bool):  # msgspec refuses NumPy's scalars.
        value = int(value) if isinstance(value, numbers.Integral) else float(value)
    try:
        return msgspec.convert(value, number_type)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"{name}={value!r} is invalid: {error}") from error


class LocalOptions(msgspec.Struct, kw_only=True):
    """LocalCluster's validated arguments. None selects the directory's stored value, or else a default."""

    workers: NonNegative | None = None
    collusion_threshold: Positive | None = None
    coordinators: Positive | None = None
    shards_per_coordinator: Positive | None = None
    shard_memory_bytes: Positive | None = None
    worker_memory_bytes: Positive | None = None
    worker_disk_bytes: NonNegative | None = None
    entropy_device: str | os.PathLike[str] | None = None
    sharing_lifetime_s: Annotated[float, msgspec.Meta(gt=0, le=sys.float_info.max)] | None = None
    max_holder_ratio: HolderRatio | None = None
    worker_certificate_lifetime_days: Annotated[float, msgspec.Meta(gt=0, le=3650)] | None = None

    def __post_init__(self) -> None:
        for field in msgspec.structs.fields(self):
            if field.name != "entropy_device":
                setattr(self, field.name, _check_number(field.name, getattr(self, field.name), field.type))
        if self.entropy_device is not None:
            self.entropy_device = os.path.abspath(self.entropy_device)
            if not os.access(self.entropy_device, os.R_OK):
                raise InvalidInputError(f"entropy_device={self.entropy_device!r} is not a readable file")

    def get_policy_changes(self) -> dict[str, Any]:
        fields = {"entropy_device": self.entropy_device, "max_holder_ratio": self.max_holder_ratio}
        return {key: value for key, value in fields.items() if value is not None}

    def resolve_settings(self, directory: Path) -> ClusterSettings:
        """Return the settings in `directory`, or those of a new cluster, with these options applied.

        An existing cluster keeps its policy, which only its running coordinators can change.
        """
        exists = (directory / SETTINGS_FILE_NAME).exists()
        settings = self._load_settings(directory) if exists else self._create_settings()
        changes: dict[str, Any] = {
            "local_worker_count": self.workers,
            "shard_count": self.shards_per_coordinator,
            "shard_memory_bytes": self.shard_memory_bytes,
            "worker_memory_bytes": self.worker_memory_bytes,
            "worker_disk_bytes": self.worker_disk_bytes,
            "sharing_lifetime_s": self.sharing_lifetime_s,
            "worker_certificate_lifetime_days": self.worker_certificate_lifetime_days,
            **({} if exists else self.get_policy_changes()),
        }
        return msgspec.structs.replace(
            settings, **{key: value for key, value in changes.items() if value is not None}
        )

    def _create_settings(self) -> ClusterSettings:
        collusion_threshold = self.collusion_threshold or max(1, (self.workers or 0) // 10)
        names = [f"coordinator-{index}" for index in range(self.coordinators or 1)]
        default_worker_count = _DEFAULT_WORKER_COUNT * collusion_threshold
        shard_count = machine.choose_shard_count(len(names), self.workers or default_worker_count)
        return ClusterSettings(
            collusion_threshold=collusion_threshold,
            coordinators=dict.fromkeys(names, Endpoint(LOOPBACK_HOST, 0)),
            etcd_members=choose_etcd_members(names),
            shard_count=shard_count,
            local_worker_count=default_worker_count,
        )

    def _load_settings(self, directory: Path) -> ClusterSettings:
        deployment = Deployment.load(directory)
        settings = deployment.settings
        if settings.local_worker_count is None:
            raise InvalidInputError(
                f"{directory} holds a cluster for separate machines: start its nodes with "
                "`privmm coordinator run` and `privmm worker run`, or choose another directory"
            )
        if policy := deployment.load_saved_policy():  # A client's change does not reach the settings.
            settings = msgspec.structs.replace(settings, **msgspec.structs.asdict(policy))
        stored_ratio = settings.max_holder_ratio or DEFAULT_MAX_HOLDER_RATIO
        if (self.max_holder_ratio or 0) > stored_ratio:
            raise InvalidInputError(
                f"{directory} holds a cluster with max_holder_ratio={stored_ratio:g}, and "
                f"{self.max_holder_ratio:g} weakens privacy: omit the setting, or change it with "
                "`privmm cluster set-policy --allow-weaker`"
            )
        for name, stored_value in (
            ("collusion_threshold", settings.collusion_threshold),
            ("coordinators", len(settings.coordinators)),
        ):
            if getattr(self, name) not in (None, stored_value):
                raise InvalidInputError(
                    f"{directory} holds a cluster with {name}={stored_value}, not {getattr(self, name)}: "
                    "omit the setting, or choose another directory"
                    + ". `privmm cluster set-policy` changes it"
                    * (name == "collusion_threshold")
                )
        return settings


def reserve_endpoint(
    ports: PortReserver, settings: ClusterSettings, preferred_port: int | None = None
) -> Endpoint:
    return Endpoint(
        LOOPBACK_HOST, ports.reserve_ports(count_ports(settings.shard_count or 1), preferred_port)
    )


def assign_ports(settings: ClusterSettings, ports: PortReserver) -> ClusterSettings:
    """A coordinator keeps its ports if they are free."""
    endpoints = {
        name: reserve_endpoint(ports, settings, old.port) for name, old in settings.coordinators.items()
    }
    return msgspec.structs.replace(settings, coordinators=endpoints)


def open_local_deployment(directory: Path, options: LocalOptions, ports: PortReserver) -> Deployment:
    """Create or update the cluster directory."""
    if not (directory / SETTINGS_FILE_NAME).exists():
        return Deployment.create(directory, assign_ports(options.resolve_settings(directory), ports))
    deployment = Deployment.load(directory)
    with deployment.lock_settings():
        settings = assign_ports(options.resolve_settings(directory), ports)
        # An erased coordinator has left etcd, and a cold start must not wait for it.
        etcd_members = [
            name
            for name in settings.etcd_members
            if not is_disabled(get_node_directory(directory, "coordinator", name), ())
        ]
        deployment.save_settings(settings, etcd_members=etcd_members)
    return deployment


def is_stopped_local_cluster(directory: Path) -> bool:
    return Deployment.load(directory).settings.local_worker_count is not None and not is_locked(directory)
