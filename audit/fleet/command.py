"""The provider's launch, terminate and list commands. It imports nothing of the project, to start quickly."""

import json
import os
import socket
import sys

SOCKET_ADDRESS = "\0privmm-audit-provider"
"""An abstract address, so it is private to the audit's network namespace."""

if __name__ == "__main__":
    request = [sys.argv[1], os.getpid(), os.getenv("PRIVMM_WORKER_NAME"), os.getenv("PRIVMM_JOIN")]
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(SOCKET_ADDRESS)
        connection.sendall(json.dumps(request).encode() + b"\n")
        exit_code, text = json.loads(connection.makefile().read())
    print(text, file=sys.stderr if exit_code else sys.stdout)
    sys.exit(exit_code)
