"""Settings of coordinators, workers and clients, stored as TOML.

Relative paths in a file are relative to that file's directory.
"""

import contextlib
import os
import tomllib
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar

import msgspec
import tomli_w

from privmm.errors import InvalidInputError
from privmm.paths import parse_local_path
from privmm.private_files import write_private_file

Positive = Annotated[int, msgspec.Meta(gt=0)]
NonNegative = Annotated[int, msgspec.Meta(ge=0)]
MAX_COLLUSION_THRESHOLD = 2024
"""2T + 1 workers need distinct points, of which there are 4,050."""
CollusionThreshold = Annotated[int, msgspec.Meta(ge=1, le=MAX_COLLUSION_THRESHOLD)]
MAX_HOLDER_RATIO = 1000
HolderRatio = Annotated[float, msgspec.Meta(ge=1, le=MAX_HOLDER_RATIO)]
DEFAULT_MAX_HOLDER_RATIO = 1.25
GIB = 1 << 30
MINIMUM_VOTER_COUNT_AFTER_RETIREMENT = 3


class Config(msgspec.Struct, kw_only=True, frozen=True, forbid_unknown_fields=True):
    format_version: Literal[1] = 1
    credential_directory: Path
    """Holds ca.pem, certificate.pem and key.pem."""


class Endpoint(msgspec.Struct, frozen=True):
    """A coordinator's address. It listens on `count_ports(shard_count)` consecutive ports from `port`."""

    host: str
    port: int
    """The client API."""

    @property
    def etcd_client_port(self) -> int:
        return self.port + 1

    @property
    def etcd_peer_port(self) -> int:
        return self.port + 2

    def get_worker_port(self, shard_index: int) -> int:
        return self.port + 3 + 2 * shard_index

    def get_data_port(self, shard_index: int) -> int:
        return self.port + 4 + 2 * shard_index

    def get_scheduler_port(self, shard_count: int) -> int:
        return self.port + 3 + 2 * shard_count


def count_ports(shard_count: int) -> int:
    return 4 + 2 * shard_count


class EtcdConfig(msgspec.Struct, kw_only=True, frozen=True, forbid_unknown_fields=True):
    credential_directory: Path
    """A credential from etcd's own CA."""
    members: dict[str, Endpoint] = {}
    """The coordinators that host a member, by name."""
    external_urls: list[str] = []
    """Client URLs of an external etcd, in place of `members`."""


class Policy(msgspec.Struct, kw_only=True, frozen=True):
    """The privacy settings, which have one value for the whole cluster. The metadata store holds them."""

    collusion_threshold: CollusionThreshold
    entropy_device: str | None = None
    """The absolute path of a device that masks are read from, in place of AES-256-CTR key streams.

    Set it if secrecy must not rest on a cipher. It is off by default because the masks are then stored (82%
    more disk), cost 5 times the CPU time, and rule out collecting. See journal/verification.md.
    """
    max_holder_ratio: HolderRatio = DEFAULT_MAX_HOLDER_RATIO
    """A sharing has at most this many times its planned fleet as holders. 1 admits no newcomer."""


class CoordinatorConfig(Config, kw_only=True, frozen=True):
    """The fields of `policy` only initialize and confirm the cluster's. Services use `get_policy`."""

    name: str
    endpoint: Endpoint
    bind_host: str = "127.0.0.1"
    """Loopback, so that no port is exposed by accident. Set it to serve other machines."""
    data_directory: Path
    collusion_threshold: CollusionThreshold
    shard_count: Positive = 1
    shard_memory_bytes: Positive = 2 * GIB
    etcd: EtcdConfig | None = None
    """None selects SQLite and one copy of each chunk, for a single coordinator."""
    sharing_lifetime_s: float = 24 * 3600.0
    repair_delay_s: float = 10.0
    """How long a coordinator may be absent before its chunks are copied to another."""
    entropy_device: Path | None = None
    max_holder_ratio: HolderRatio = DEFAULT_MAX_HOLDER_RATIO

    @property
    def policy(self) -> Policy:
        return Policy(
            collusion_threshold=self.collusion_threshold,
            entropy_device=None if self.entropy_device is None else str(self.entropy_device),
            max_holder_ratio=self.max_holder_ratio,
        )


class WorkerConfig(Config, kw_only=True, frozen=True):
    coordinators: list[Endpoint]
    """Initial addresses. The worker learns all other shards from any that it reaches."""
    cache_directory: Path
    memory_bytes: Positive | None = None
    """Bounds the process's resident memory, if it is at least 512 MiB. None is the machine's less 192 MiB."""
    disk_bytes: NonNegative | None = None
    """Budget for shares in `cache_directory`. None is 80% of its free space."""
    thread_count: Positive | None = None
    """The cores that one task uses. None is all that the process's affinity and cgroup allow."""
    peer_port: Annotated[int, msgspec.Meta(ge=0, le=65535)] | None = None
    """Where other workers connect, so that this one can deal and collect. 0 is any free port.

    It is off by default because it opens a port. Set it where the coordinators or their uplink limit a batch:
    the gain is 1.3x and over 3x respectively. See journal/peer-paths-trial.md and journal/path-choice.md.
    """
    peer_host: str | None = None
    """Where they reach `peer_port`. None is the address from which this worker reaches the coordinators."""


class ClientConfig(Config, kw_only=True, frozen=True):
    coordinators: list[Endpoint]


ConfigT = TypeVar("ConfigT", bound=Config)


def migrate_settings(fields: dict[str, Any]) -> dict[str, Any]:
    """Return the fields of a stored file without the setting that version 0.2.0 removed."""
    return {key: value for key, value in fields.items() if key != "has_express_shard"}


def load_config(path: Path, config_type: type[ConfigT]) -> ConfigT:
    try:
        fields = migrate_settings(tomllib.loads(path.read_text(encoding="utf-8-sig")))
        return msgspec.convert(
            fields, config_type, dec_hook=lambda _, value: path.absolute().parent / parse_local_path(value)
        )
    except (OSError, ValueError, msgspec.ValidationError) as error:
        raise InvalidInputError(f"cannot read the configuration file {path}: {error}") from error


def save_config(path: Path, config: Config) -> None:
    path.write_text(_encode_fields(msgspec.to_builtins(config, enc_hook=str)))


def update_config(path: Path, changes: dict[str, Any]) -> None:
    """Replace top-level settings in a file, atomically. None removes a setting."""
    path, status = path.resolve(), path.stat()
    write_private_file(
        path, _encode_fields(tomllib.loads(path.read_text(encoding="utf-8-sig")) | changes).encode()
    )
    path.chmod(status.st_mode)
    with contextlib.suppress(PermissionError):  # Only root can give a file away.
        os.chown(path, status.st_uid, status.st_gid)


def _encode_fields(fields: dict[str, Any]) -> str:
    return tomli_w.dumps({key: value for key, value in fields.items() if value is not None})
