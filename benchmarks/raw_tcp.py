"""Measure what plain TCP carries between the coordinators' machines and the workers', without privmm.

Run `serve` on each coordinator's machine, and `connect` on the workers' machines, all with one --start-at.
The phases are inbound, outbound and both. Each server prints its bytes per second in each.
Usage: python -m benchmarks.raw_tcp --help
"""

import argparse
import contextlib
import json
import socket
import threading
import time

PHASES = {"inbound": (True, False), "outbound": (False, True), "both": (True, True)}
BUFFER_BYTES = 1 << 20
SETTLE_FRACTION = 0.3
"""Of a phase. The queues of the previous phase drain in this time, so it is not measured."""


def sleep_until(wall_time):
    time.sleep(max(0, wall_time - time.time()))


def start_transfers(connection, arguments, direction, received_bytes, sent_bytes):
    """Receive all the time, and send in the phases that have `direction`: 0 is inbound, and 1 outbound."""

    def receive_bytes():
        buffer = bytearray(BUFFER_BYTES)
        with contextlib.suppress(OSError):
            while size_bytes := connection.recv_into(buffer, 0, socket.MSG_WAITALL):
                received_bytes.append(size_bytes)

    def send_bytes():
        buffer = bytes(BUFFER_BYTES)
        with contextlib.suppress(OSError):
            for index, directions in enumerate(PHASES.values()):
                sleep_until(started_at := arguments.start_at + index * arguments.phase_s)
                while directions[direction] and time.time() < started_at + arguments.phase_s:
                    connection.sendall(buffer)
                    sent_bytes.append(BUFFER_BYTES)

    for target in receive_bytes, send_bytes:
        threading.Thread(target=target, daemon=True).start()


def serve(arguments):
    server, sizes = socket.create_server(("", arguments.port), backlog=1024), ([], [])

    def accept_connections():
        while True:
            start_transfers(server.accept()[0], arguments, 1, *sizes)

    threading.Thread(target=accept_connections, daemon=True).start()
    rates = {}
    for index, phase in enumerate(PHASES):
        sleep_until(arguments.start_at + (index + SETTLE_FRACTION) * arguments.phase_s)
        initial_bytes, started_at = [sum(items) for items in sizes], time.time()
        sleep_until(arguments.start_at + (index + 1) * arguments.phase_s)
        rates[phase] = [
            round((sum(items) - initial) / (time.time() - started_at))
            for items, initial in zip(sizes, initial_bytes, strict=True)
        ]
    print(json.dumps(rates))


def connect(arguments):
    for host in arguments.hosts:
        start_transfers(socket.create_connection((host, arguments.port)), arguments, 0, [], [])
    sleep_until(arguments.start_at + len(PHASES) * arguments.phase_s)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=["serve", "connect"])
    parser.add_argument("hosts", nargs="*", help="to connect to, once for each mention")
    parser.add_argument("--start-at", type=float, required=True, help="Unix time, after all have started")
    parser.add_argument("--phase-s", type=float, default=8)
    parser.add_argument("--port", type=int, default=7699)
    arguments = parser.parse_args()
    (serve if arguments.role == "serve" else connect)(arguments)


if __name__ == "__main__":
    main()
