"""The time and CPU of a whole batch, from the amounts of its work. Pure.

The planner's cost model ranks plans, so it holds only the costs that differ between them. The constants here
were fitted to runs on an AMD EPYC machine, which journal/dry-run.md describes.
"""

import dataclasses
from typing import NamedTuple

_FIXED_S = 0.28
_S_PER_UPLOAD = 0.005
_S_PER_UPLOADED_BYTE = 1.4e-9
_S_PER_CHECKED_ENTRY = 9e-9
_S_PER_FIRST_INPUT_BYTE = 2.8e-9
"""Shards read and share the first inputs before any other stage has work."""
_CLIENT_S_PER_JOB = 0.01
_CLIENT_S_PER_RESULT_BYTE = {None: 1e-9, "npy": 1.8e-9, "parquet": 4.6e-9, "pq": 4.6e-9}
"""To download and write, by format. None is a consumer."""
_CLIENT_S_PER_TEXT_RESULT_BYTE = 6e-9
_TRUSTED_FIXED_S = 0.12
_TRUSTED_S_PER_JOB = 0.0045
_TRUSTED_S_PER_TASK = 1.15e-3
_TRUSTED_S_PER_INPUT_BYTE = 1.5e-8
_TRUSTED_S_PER_UPLOADED_BYTE = 2.7e-9
_TRUSTED_S_PER_PLANNED_S = 1.35
_WORKER_S_PER_TASK = 1.6e-3
_WORKER_S_PER_SHARE_BYTE = 3.6e-9
_WORKER_S_PER_PIECE_BYTE = 2e-9
_WORKER_S_PER_MAC = 1.5e-11
_PIPELINED_CPU_FRACTION = 0.73
"""The rest is spent on the first inputs."""
_STAGE_NORM = 3
"""Stages overlap imperfectly: two equal ones take 2**(1 / this) times as long as one."""


class Hardware(NamedTuple):
    shard_count: int
    coordinator_core_count: int
    is_one_machine: bool
    """Whether the workers and the client use the coordinators' cores too."""


@dataclasses.dataclass
class Uploads:
    count: int = 0
    size_bytes: int = 0
    read_s: float = 0.0
    checked_entry_count: int = 0
    """What a coordinator reads to bound the rounding error."""

    def estimate_time(self) -> float:
        sending_s = self.count * _S_PER_UPLOAD + self.size_bytes * _S_PER_UPLOADED_BYTE
        return self.read_s + sending_s + self.checked_entry_count * _S_PER_CHECKED_ENTRY


@dataclasses.dataclass
class BatchWork:
    """Of one part. All parts are assumed to be of its size, and to run together."""

    part_count: int
    output_format: str | None
    first_uploads: Uploads = dataclasses.field(default_factory=Uploads)
    later_uploads: Uploads = dataclasses.field(default_factory=Uploads)
    """Those that overlap earlier jobs."""
    input_bytes: int = 0
    first_input_bytes: int = 0
    """`input_bytes` over the number of left factors."""
    job_count: int = 0
    cell_count: int = 0
    """Those of one job for each left factor: the jobs of one left factor wait for the same shares."""
    task_count: int = 0
    task_mac_count: float = 0.0
    share_bytes: float = 0.0
    piece_bytes: float = 0.0
    result_bytes: int = 0
    planned_fleet_s: float = 0.0
    planned_cpu_s: float = 0.0

    @property
    def uploaded_bytes(self) -> int:
        return self.first_uploads.size_bytes + self.later_uploads.size_bytes

    def estimate_trusted_cpu(self) -> float:
        return (
            _TRUSTED_FIXED_S + self.uploaded_bytes * _TRUSTED_S_PER_UPLOADED_BYTE + self._estimate_job_cpu()
        )

    def estimate_time(self, hardware: Hardware) -> float:
        s_per_byte = _CLIENT_S_PER_RESULT_BYTE.get(self.output_format, _CLIENT_S_PER_TEXT_RESULT_BYTE)
        client_s = self.job_count * _CLIENT_S_PER_JOB + self.result_bytes * s_per_byte
        shard_cpu_s = machine_cpu_s = self._estimate_job_cpu()
        if hardware.is_one_machine:
            machine_cpu_s += self._estimate_worker_cpu() + client_s
        busy_shard_count = min(hardware.shard_count / self.part_count, self.cell_count)
        stages_s = (
            self.planned_fleet_s * self.part_count,
            _PIPELINED_CPU_FRACTION * shard_cpu_s / busy_shard_count,
            _PIPELINED_CPU_FRACTION * machine_cpu_s * self.part_count / hardware.coordinator_core_count,
            self.later_uploads.estimate_time() / self.part_count,
            client_s,
        )
        start_s = self.first_uploads.estimate_time() + self.first_input_bytes * _S_PER_FIRST_INPUT_BYTE
        return float(
            _FIXED_S + start_s + sum(time_s**_STAGE_NORM for time_s in stages_s) ** (1 / _STAGE_NORM)
        )

    def _estimate_job_cpu(self) -> float:
        return (
            self.job_count * _TRUSTED_S_PER_JOB
            + self.task_count * _TRUSTED_S_PER_TASK
            + self.input_bytes * _TRUSTED_S_PER_INPUT_BYTE
            + self.planned_cpu_s * _TRUSTED_S_PER_PLANNED_S
        )

    def _estimate_worker_cpu(self) -> float:
        return (
            self.task_count * _WORKER_S_PER_TASK
            + self.share_bytes * _WORKER_S_PER_SHARE_BYTE
            + self.piece_bytes * _WORKER_S_PER_PIECE_BYTE
            + self.task_mac_count * _WORKER_S_PER_MAC
        )
