"""A worker's measurements of its own speed."""

_DECAY = 0.8
_MIN_BULK_PAYLOAD_BYTES, _MIN_BULK_SAMPLE_BYTES = 1 << 17, 1 << 24


class RateMeter:
    """A decaying ratio of sums, so that large samples outweigh small ones."""

    def __init__(self) -> None:
        self._amount = 0.0
        self._duration_s = 0.0

    def add_sample(self, amount: float, duration_s: float) -> None:
        self._amount = _DECAY * self._amount + amount
        self._duration_s = _DECAY * self._duration_s + duration_s

    def get_rate(self) -> float:
        return self._amount / self._duration_s if self._duration_s else 0.0


class LinkMeter(RateMeter):
    """Counts the link as busy while any payload has partly arrived."""

    def __init__(self) -> None:
        super().__init__()
        self._transfer_count = self._size_bytes = 0
        self._started_at = 0.0
        self._exact_bytes = 0

    def begin_transfer(self, now: float) -> None:
        if not self._transfer_count:
            self._started_at = now
        self._transfer_count += 1

    def end_transfer(self, size_bytes: int, is_lower_bound: bool, now: float) -> None:
        """With `is_lower_bound`, the sender may have been the limit, so the rate can only rise."""
        self._transfer_count -= 1
        self._size_bytes += size_bytes
        self._exact_bytes += 0 if is_lower_bound else size_bytes
        duration_s = now - self._started_at
        if self._size_bytes and (not self._transfer_count or duration_s > 1):
            if 2 * self._exact_bytes > self._size_bytes or self._size_bytes > self.get_rate() * duration_s:
                self.add_sample(self._size_bytes, duration_s)
            self._size_bytes, self._exact_bytes, self._started_at = 0, 0, now


class TrafficCostMeter:
    """The CPU time of the event loop's thread for each payload byte: system calls, TLS and unpacking."""

    def __init__(self) -> None:
        self._rate = RateMeter()
        self._size_bytes = self._payload_count = 0
        self._thread_time_s = 0.0
        self.total_bytes = [0, 0]
        """Received and sent."""

    def add_payload(self, size_bytes: int, is_sent: bool = False) -> None:
        self.total_bytes[is_sent] += size_bytes
        self._size_bytes += size_bytes
        self._payload_count += 1

    def end_interval(self, thread_time_s: float) -> None:
        """An interval with few bytes or small payloads is ignored, since messages took most of its time."""
        if self._size_bytes >= max(_MIN_BULK_SAMPLE_BYTES, self._payload_count * _MIN_BULK_PAYLOAD_BYTES):
            self._rate.add_sample(self._size_bytes, thread_time_s - self._thread_time_s)
        self._size_bytes, self._payload_count, self._thread_time_s = 0, 0, thread_time_s

    def get_cpu_s_per_byte(self) -> float:
        """Return 0 until an interval has had bulk traffic."""
        return 1 / rate if (rate := self._rate.get_rate()) else 0.0
