"""Run one worker that misbehaves or is slowed, for thin_uplink.py."""

import argparse
import functools
import time
from pathlib import Path

from msgspec.structs import replace

from benchmarks.hostile_fleet.scenarios import PEER_BEHAVIORS
from privmm.config import WorkerConfig, load_config
from privmm.protocol.collecting_messages import PartsHeld, Result
from privmm.protocol.dealing_messages import DealingReport
from privmm.runtime import configure_logging, keep_freed_buffers, run_service
from privmm.testing import WorkerProfile
from privmm.testing.peers import ProfiledNetwork
from privmm.testing.worker import ProfiledWorker

DELAYS_S = {PartsHeld: 1.0, Result: 2.5}
"""Of a `slow_collector`: a little below the timeouts that a shard has on a thin uplink."""


class SlowCollectorNetwork(ProfiledNetwork):
    def send_to_shard(self, shard, message, payload=None):
        send = functools.partial(super().send_to_shard, shard, message, payload)
        if delay_s := DELAYS_S.get(type(message)):
            self.call_later(delay_s, send)
        else:
            send()


class SilentRecipientNetwork(ProfiledNetwork):
    def send_to_shard(self, shard, message, payload=None):
        if not isinstance(message, DealingReport):
            super().send_to_shard(shard, message, payload)


NETWORK_TYPES = {"slow_collector": SlowCollectorNetwork, "silent_recipient": SilentRecipientNetwork}
BEHAVIORS = (*PEER_BEHAVIORS, *NETWORK_TYPES)


class SlowedWorker(ProfiledWorker):
    slowdown = 1

    def compute_piece(self, a, b, thread_count, cancelled):
        started_at = time.monotonic()
        piece = super().compute_piece(a, b, thread_count, cancelled)
        cancelled.wait((self.slowdown - 1) * (time.monotonic() - started_at))
        return piece


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("peer_port", type=int)
    parser.add_argument("behavior", choices=("honest", *BEHAVIORS))
    parser.add_argument("slowdown", type=int)
    options = parser.parse_args()
    configure_logging()
    keep_freed_buffers()
    config = load_config(options.directory / "worker.toml", WorkerConfig)
    config = replace(config, thread_count=1, memory_bytes=1 << 30, disk_bytes=0, peer_port=options.peer_port)
    SlowedWorker.slowdown = options.slowdown
    if options.behavior in NETWORK_TYPES:
        SlowedWorker.network_type, options.behavior = NETWORK_TYPES[options.behavior], "honest"
    run_service(lambda stop: SlowedWorker(config, WorkerProfile(behavior=options.behavior)).run(stop))


if __name__ == "__main__":
    main()
