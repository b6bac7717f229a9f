"""The wait after which an HTTP server's Last-Modified, and an ETag derived from it, show any write."""

import asyncio
import time
from collections.abc import Iterable
from email.utils import mktime_tz, parsedate_tz
from typing import Any

_DATE_RESOLUTION_S = 1.05
"""It includes a margin for the coarse clock of a file system."""
_MAX_CLOCK_SKEW_S = 5


async def wait_for_next_second(file_system: Any, url: str, http_dates: Iterable[str | None] = ()) -> None:
    """Wait until the server's clock has passed the Last-Modified of `url`, and each of `http_dates`.

    They count whole seconds, so they do not show another write within the same one.
    """
    session = await file_system.set_session()  # fsspec's `info` omits the Date header.
    options = {"allow_redirects": True, **file_system.kwargs, "raise_for_status": False}
    async with session.head(file_system.encode_url(url), **options) as response:
        headers = response.headers
    server_time = parse_date(headers.get("Date"))
    delays_s = [
        modified_at + _DATE_RESOLUTION_S - current_time
        for modified_at in filter(None, map(parse_date, {*http_dates, headers.get("Last-Modified")}))
        for current_time in (server_time or modified_at, time.time())
    ]
    delay_s = max((delay_s for delay_s in delays_s if delay_s < _MAX_CLOCK_SKEW_S), default=0)
    await asyncio.sleep(min(delay_s, _DATE_RESOLUTION_S))


def parse_date(http_date: str | None) -> int | None:
    return mktime_tz(fields) if (fields := parsedate_tz(http_date or "")) else None
