"""Request IDs, by which the attempts of one request take effect at most once.

The first attempt with a definite outcome stores a RequestRecord, which stops all others. An ID can state
its request's deadline. The record is then needed only until the horizon passes that deadline, because the
horizon stops those attempts as well. Both are compared in the attempt's transaction, so no clock decides.
"""

import re
import secrets
import time
from typing import NamedTuple

from privmm.metadata.records import Record

MAX_REQUEST_LIFETIME_S = 24 * 3600.0
CLOCK_MARGIN_S = 120.0
HORIZON_NAME = "requests"
EXPIRED_MESSAGE = "the request's deadline has passed: check the coordinators' clocks"
_DEADLINE_PATTERN = re.compile(r"until-([0-9]{1,12})-")


class HorizonRecord(Record, frozen=True, kw_only=True):
    """Named HORIZON_NAME. It moves to a RequestRecord's expiry before that record is deleted."""

    PREFIX = "horizons/"
    expired_at: float


class Attempt(NamedTuple):
    """One transmission of a request that a client may send to several coordinators."""

    request_id: str

    @property
    def expires_at(self) -> float:
        deadline_at, latest = parse_deadline(self.request_id), time.time() + MAX_REQUEST_LIFETIME_S
        return latest if deadline_at is None else min(deadline_at + CLOCK_MARGIN_S, latest)


def parse_deadline(request_id: str) -> int | None:
    match = _DEADLINE_PATTERN.match(request_id)
    return int(match[1]) if match else None


def create_request_id(deadline_at: float | None) -> str:
    """`deadline_at` is the end of the client's retries on the coordinators' clock, if the client knows it."""
    return ("" if deadline_at is None else f"until-{deadline_at:.0f}-") + secrets.token_hex(16)
