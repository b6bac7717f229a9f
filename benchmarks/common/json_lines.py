"""The files of JSON lines that a night leaves."""

import json


def read_lines(path):
    """A power loss may have cut a line short."""
    lines = path.read_text().splitlines()
    return [json.loads(line) for line in lines if line.startswith("{") and line.endswith("}")]
