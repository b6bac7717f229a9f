"""A batch's consumer, in a process that the audit can kill. Its argument is the client profile.

Each line of its input is a directory with `features/` and `weights/`. It answers with one line of JSON.
"""

import json
import sys
from pathlib import Path
from typing import Any

import msgspec

from privmm import Client, PrivmmError
from privmm.runtime import die_with_parent


def run_batch(profile_path: Path, directory: Path) -> dict[str, Any]:
    try:
        with Client.from_file(profile_path) as client:
            paths = (directory / name for name in ("features", "weights", "output"))
            return {"summary": msgspec.to_builtins(client.run_batch(*paths, name=directory.name))}
    except PrivmmError as error:
        return {"error": type(error).__name__, "message": str(error)}


if __name__ == "__main__":
    die_with_parent()
    for line in sys.stdin:
        print(json.dumps(run_batch(Path(sys.argv[1]), Path(line.rstrip("\n")))), flush=True)
