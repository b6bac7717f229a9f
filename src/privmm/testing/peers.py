"""The production peer network, wrapped so that it follows a WorkerProfile."""

import math
from collections.abc import Callable
from pathlib import Path

import msgspec

from privmm.protocol.collecting_messages import PartsHeld, PartsPushed, PushFailed, Result
from privmm.protocol.commands import Message, Task
from privmm.protocol.dealing_messages import DealingDone, DealingFailed, Subshares
from privmm.protocol.messages import MAX_REPORTED_PEER_COUNT, PeerMessage, PeerReport, RoleCommand
from privmm.protocol.peer_messages import DirectoryUpdate, Lease, Peer
from privmm.testing.profile import WorkerProfile
from privmm.testing.throttling import ThrottledLink, ThrottledPeerConnection
from privmm.worker.peers.network import WorkerNetwork

_ACCUSATION_INTERVAL_S = 1.0


class PeerRecord(msgspec.Struct, frozen=True):
    """A frame of a peer path, or a Task, as a worker received it."""

    sender: str | Peer
    """A string names a shard, or is "scheduler"."""
    message: RoleCommand | PeerMessage | Task
    payload: bytes | None


def load_peer_log(directory: Path) -> dict[int, list[PeerRecord]]:
    """Return what each worker with this `share_log_directory` has received, by its point."""
    decoder = msgspec.json.Decoder(PeerRecord)
    return {int(path.stem): decoder.decode_lines(path.read_bytes()) for path in directory.glob("*.peers")}


def _change_residue(payload: memoryview) -> memoryview:
    changed = bytearray(payload)
    changed[0] ^= 1
    return memoryview(changed)


def falsify_report(message: Message) -> Message:
    """Return what a `false_accuser` tells a shard in place of `message`."""
    match message:
        case DealingDone(dealing_id):
            return DealingFailed(dealing_id)
        case PartsPushed(collection_id):
            return PushFailed(collection_id)
        case PartsHeld(collection_id, part_hashes):
            return PartsHeld(collection_id, dict.fromkeys(part_hashes, bytes(32)))
    return message


class ProfiledNetwork(WorkerNetwork):
    profile = WorkerProfile()
    links: tuple[ThrottledLink, ThrottledLink]
    """The downlink and the uplink."""
    send_report: Callable[[Message], None]
    """Sends to the scheduler."""
    _accused_at = -math.inf

    def create_connection(self) -> ThrottledPeerConnection:
        return ThrottledPeerConnection().set_links(*self.links)

    def send_to_peer(self, peer: Peer, message: Message, payload: memoryview | None = None) -> None:
        if self.profile.behavior == "bad_dealer" and isinstance(message, Subshares) and payload:
            payload = _change_residue(payload)
        if self.profile.behavior not in ("silent", "silent_peer"):
            super().send_to_peer(peer, message, payload)

    def begin_peer_payload(self, peer: Peer, message: Message, size_bytes: int) -> memoryview | None:
        if self.profile.behavior in ("silent", "silent_peer"):
            return None
        return super().begin_peer_payload(peer, message, size_bytes)

    def send_to_shard(self, shard: str, message: Message, payload: memoryview | None = None) -> None:
        if self.profile.behavior == "bad_collector" and isinstance(message, Result) and payload:
            payload = _change_residue(payload)
        elif self.profile.behavior == "false_accuser":
            message = falsify_report(message)
        super().send_to_shard(shard, message, payload)

    def receive_from_shard(self, shard: str, message: Message, payload: memoryview | None) -> None:
        if not isinstance(message, DirectoryUpdate | Lease):
            self.log_frame(shard, message, payload)
        super().receive_from_shard(shard, message, payload)
        if self.profile.behavior == "false_accuser":
            self._accuse_peers()

    def receive_from_peer(self, peer: Peer, message: Message, payload: memoryview | None) -> None:
        self.log_frame(peer, message, payload)
        super().receive_from_peer(peer, message, payload)

    def _accuse_peers(self) -> None:
        """All accusers name the same peers."""
        if self.get_time() > self._accused_at + _ACCUSATION_INTERVAL_S:
            self._accused_at = self.get_time()
            names = sorted({peer.name for peer in self._directories.list_peers()} - {self.peer.name})
            self.send_report(PeerReport(names[:MAX_REPORTED_PEER_COUNT]))

    def log_frame(self, sender: str | Peer, message: Message, payload: memoryview | None) -> None:
        if self.profile.share_log_directory is not None:
            path = Path(self.profile.share_log_directory, f"{self.peer.point}.peers")
            path.parent.mkdir(parents=True, exist_ok=True)
            record = {"sender": sender, "message": message, "payload": payload}
            with path.open("ab") as file:
                file.write(msgspec.json.encode(record) + b"\n")
