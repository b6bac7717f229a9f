"""Bounds the part of a shard's CPU time that one worker's messages can use, across its connections."""

_CPU_FRACTION = 0.01
_MAX_CREDIT_S = 0.05
_MAX_PAUSE_S = 10.0


class MessageBudget:
    """A token bucket over estimated CPU seconds. The shard does not read from a worker that is in debt."""

    def __init__(self) -> None:
        self._credit_s = _MAX_CREDIT_S
        self._updated_at = 0.0

    def add_cost(self, cost_s: float) -> None:
        """A negative `cost_s` is a refund."""
        self._credit_s = max(self._credit_s - cost_s, -_MAX_PAUSE_S * _CPU_FRACTION)

    def add_past_cost(self, cost_s: float, since: float, now: float) -> None:
        """Charge what the time from `since` to `now` has not repaid of `cost_s`."""
        self.update_credit(now)
        self.add_cost(max(0.0, cost_s - (now - since) * _CPU_FRACTION))

    def update_credit(self, now: float) -> float:
        """Return the seconds until the debt is repaid, or 0 without debt."""
        self._credit_s = min(self._credit_s + (now - self._updated_at) * _CPU_FRACTION, _MAX_CREDIT_S)
        self._updated_at = now
        return max(0.0, -self._credit_s / _CPU_FRACTION)
