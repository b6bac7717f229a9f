"""Ends etcd's refusal of writes after its database has passed the quota. etcd itself never does."""

import contextlib
import logging
import shutil
from pathlib import Path

import msgspec

from privmm.metadata.etcd.gateway import EtcdError, EtcdGateway, Reply, StatusReply

QUOTA_BYTES = 4 << 30
MAX_USED_FRACTION = 0.9
"""Above this, the alarm stays, because it would return at once."""
OPERATION_TIMEOUT_S = 300.0

logger = logging.getLogger(__name__)


class _Alarm(msgspec.Struct):
    member_id: str = msgspec.field(name="memberID")
    alarm: str = ""


class _AlarmReply(msgspec.Struct):
    alarms: list[_Alarm] = []


async def reclaim_space(gateway: EtcdGateway, url: str, data_directory: Path) -> None:
    """If the quota's alarm is set, compact the history, shrink the member at `url`, and clear the alarm.

    Another member that is still too large sets it again, and then does the same.
    """
    status = await gateway.post(url, "maintenance/status", {}, StatusReply)
    has_alarm = any("NOSPACE" in error for error in status.errors)
    if not has_alarm or status.size_bytes > shutil.disk_usage(data_directory).free:
        return
    with contextlib.suppress(EtcdError):  # Another member may have compacted this revision.
        request = {"revision": status.header.revision, "physical": True}
        await gateway.post(url, "kv/compaction", request, Reply, OPERATION_TIMEOUT_S)
    await gateway.post(url, "maintenance/defragment", {}, Reply, OPERATION_TIMEOUT_S)
    size_bytes = (await gateway.post(url, "maintenance/status", {}, StatusReply)).size_bytes
    if size_bytes > MAX_USED_FRACTION * QUOTA_BYTES:
        return
    for alarm in (await gateway.post(url, "maintenance/alarm", {"action": "GET"}, _AlarmReply)).alarms:
        if alarm.alarm == "NOSPACE":
            disarming = {"action": "DEACTIVATE", "memberID": alarm.member_id, "alarm": alarm.alarm}
            await gateway.post(url, "maintenance/alarm", disarming, Reply)
    logger.warning("etcd_space_reclaimed", extra={"size_bytes": size_bytes})
