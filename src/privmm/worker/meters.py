"""A worker's measurements of its own speed."""

_DECAY = 0.8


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
