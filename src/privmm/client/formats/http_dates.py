"""The wait after which an HTTP server's Last-Modified, and an ETag derived from it, show any write."""

import time
from email.utils import mktime_tz, parsedate_tz
from functools import lru_cache

_DATE_RESOLUTION_S = 1.05
"""It includes a margin for the coarse clock of a file system."""


@lru_cache(maxsize=1 << 14)
def record_date(url: str, http_date: str) -> float:
    """Return the monotonic time at which `url` first had the Last-Modified `http_date` in this process."""
    return time.monotonic()


def wait_for_next_second(first_seen_at: float) -> None:
    """Wait until the storage's clock has passed the date for which `record_date` returned `first_seen_at`.

    Last-Modified counts whole seconds, so it does not show another write within the same one. It does not
    show a file's age either: the storage's clock may differ from both the server's and the client's.
    """
    time.sleep(max(0, first_seen_at + _DATE_RESOLUTION_S - time.monotonic()))


def parse_date(http_date: str | None) -> int | None:
    return mktime_tz(fields) if (fields := parsedate_tz(http_date or "")) else None
