"""The distinction between a local path and a URL."""

import os
import re
from pathlib import Path
from urllib.parse import unquote

from privmm.errors import InvalidInputError

_URL_PATTERN = re.compile(r"[^/]{2,}:/")
"""Has one slash, because pathlib.Path drops the second."""
_FILE_URL_PATTERN = re.compile(r"file:(?://(?:localhost)?)?(/(?!/).*)", re.IGNORECASE)


def is_remote_url(text: str) -> bool:
    return bool(_URL_PATTERN.match(text)) and not _FILE_URL_PATTERN.fullmatch(text)


def parse_local_path(path: str | os.PathLike[str]) -> Path:
    """Expand `~`, and refuse a URL, which pathlib would take for a relative path."""
    text = os.fspath(path)
    if is_remote_url(text):
        raise InvalidInputError(
            f"{text.partition(':/')[0]}:/... is a URL, but a local path is needed here. "
            "Use a local or mounted directory, or start a relative path with ./"
        )
    match = _FILE_URL_PATTERN.fullmatch(text)
    return Path(unquote(match[1])) if match else Path(text).expanduser()
