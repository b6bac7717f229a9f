"""Finds the coordinators whose own link is far slower than the links between the others.

Every job has segments or chunks on each coordinator, so the slowest link sets the rate of all. Only
transfers between coordinators are compared, so neither a worker nor the workers' links can cause a verdict.
"""

from collections import Counter
from collections.abc import Mapping, Sequence

from privmm.coordinator.messages import MeasurePeerRates, PeerRates, TrustedConnection
from privmm.coordinator.silence import SilenceLimit

_MIN_COORDINATOR_COUNT = 3
"""A slow transfer between two coordinators does not show which end is slow."""
_MIN_BUSY_INTERVAL_COUNT = 5
"""Work that ends within this many heartbeat intervals causes no measurement."""
MEASUREMENT_INTERVAL_COUNT, RECOVERY_INTERVAL_COUNT = 75, 25
"""The heartbeat intervals between measurements, without and with a slow coordinator."""
_MIN_TIMEOUT_S = 1.0
_ROUND_TRIP_COUNT = 30
"""Added to the timeout for the handshakes and TCP's slow start, on a path that may be twice the leader's."""
_SLOW_FRACTION = 0.1


class SlowLinkMonitor:
    def __init__(self, silence: SilenceLimit) -> None:
        self._silence = silence
        self.slow_names: set[str] = set()
        self._suspicion_counts = Counter[str]()
        """By coordinator: the consecutive measurements in which it was slow."""
        self._requests: dict[str, TrustedConnection] = {}
        self._reports: dict[TrustedConnection, PeerRates] = {}
        self._busy_count = self._delay_count = self._measurement_count = 0

    def record_rates(self, connection: TrustedConnection, rates: PeerRates) -> None:
        self._reports[connection] = rates

    def check_links(self, shards: Mapping[str, Sequence[TrustedConnection]], has_work: bool) -> None:
        """Call once a heartbeat interval. `shards` has, by coordinator, those without another fault."""
        self._busy_count = self._busy_count + 1 if has_work else 0
        self._delay_count -= 1
        if self._requests:
            requests = {name: item for name, item in self._requests.items() if item in shards.get(name, ())}
            if any(item not in self._reports for item in requests.values()):
                return
            self._update_verdicts({name: self._reports[item] for name, item in requests.items()})
        self._requests, self._reports = {}, {}
        is_busy = self._busy_count >= _MIN_BUSY_INTERVAL_COUNT and len(shards) >= _MIN_COORDINATOR_COUNT
        if self._delay_count <= 0 and (is_busy or shards.keys() & self._suspicion_counts.keys()):
            self._request_measurement(shards)

    def _request_measurement(self, shards: Mapping[str, Sequence[TrustedConnection]]) -> None:
        """Successive measurements use different shards, so that one busy process causes no verdict."""
        self._measurement_count += 1
        self._requests = {name: items[self._measurement_count % len(items)] for name, items in shards.items()}
        round_trip_s = max(item.get_min_round_trip_s() for item in self._requests.values())
        timeout_s = _MIN_TIMEOUT_S + _ROUND_TRIP_COUNT * round_trip_s
        for name, connection in self._requests.items():
            connection.send_message(MeasurePeerRates(sorted(shards.keys() - {name}), timeout_s))

    def _update_verdicts(self, reports: Mapping[str, PeerRates]) -> None:
        """A slow link also causes brief faults. An incomplete measurement is therefore repeated at once."""
        is_due = reports.keys() != self._requests.keys()
        for name in reports:
            if not self._is_slow(name, reports):
                self.slow_names.discard(name)
                del self._suspicion_counts[name]
            elif name not in self.slow_names:
                self._suspicion_counts[name] += 1
                if self._suspicion_counts[name] >= self._silence.interval_count:
                    self.slow_names.add(name)
                else:
                    is_due = True
        delay_count = (
            RECOVERY_INTERVAL_COUNT if self.slow_names & reports.keys() else MEASUREMENT_INTERVAL_COUNT
        )
        self._delay_count = 0 if is_due else delay_count

    def _is_slow(self, name: str, reports: Mapping[str, PeerRates]) -> bool:
        """A saturated link delays a download too, so all traffic of the coordinator's host counts."""
        downloads = [item for report in reports.values() for item in report.downloads]
        others = [item for item in downloads if name not in (item.source, item.destination)]
        best_rate = max((item.bytes_per_second for item in others if item.is_complete), default=0.0)
        for own, host_rate in (
            ([item for item in downloads if item.source == name], reports[name].sent_bytes_per_second),
            (reports[name].downloads, reports[name].received_bytes_per_second),
        ):
            rate = max(host_rate, sum(item.bytes_per_second for item in own))
            has_timed_out = bool(own) and not any(item.is_complete for item in own)
            # The others' links carry more after a verdict. That alone does not readmit the coordinator.
            if has_timed_out and (name in self.slow_names or rate < _SLOW_FRACTION * best_rate):
                return True
        return False
