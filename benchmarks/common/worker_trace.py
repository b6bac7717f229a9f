"""A record of where a worker's time goes, which `benchmarks.night_phases` reads."""

import asyncio
import json
import time
from collections import Counter

SAMPLE_PERIOD_S, LINE_PERIOD_S = 0.1, 10


class WorkerTrace:
    """Samples the state of the task threads, and appends the counts of each period as a JSON line."""

    def __init__(self, state, cache):
        self._state, self._cache = state, cache
        self.counts = Counter()
        self.task_durations_ms = []
        self.thread_counts = {"computing": 0, "slowed": 0}

    def get_idle_reason(self):
        tasks = self._state.tasks.values()
        queued = [task.command for task in tasks if not task.thread_count]
        if any(self._holds_share(task.a) and self._holds_share(task.b) for task in queued):
            return "disk"
        if queued:
            return "shares"
        return "collection" if tasks else "no task"

    def _holds_share(self, spec):
        share = self._cache.resident.get(spec.sharing_id)
        return spec.sharing_id in self._cache.files or (share is not None and share.is_complete)

    async def write_lines(self, path):
        while True:
            seconds, started_at = Counter(), time.monotonic()
            sampled_at, loop_cpu_s = started_at, time.thread_time()
            while sampled_at < started_at + LINE_PERIOD_S:
                await asyncio.sleep(SAMPLE_PERIOD_S)
                previous, sampled_at = sampled_at, time.monotonic()
                idle_count = max(0, self._state.thread_count - sum(self.thread_counts.values()))
                for activity, count in (self.thread_counts | {self.get_idle_reason(): idle_count}).items():
                    seconds[activity] += (sampled_at - previous) * count / self._state.thread_count
            counts, self.counts = self.counts, Counter()
            durations_ms, self.task_durations_ms = self.task_durations_ms, []
            line = {"time": time.time(), "seconds": {key: round(value, 2) for key, value in seconds.items()}}
            line |= {"event_loop_cpu_s": round(time.thread_time() - loop_cpu_s, 2), "counts": counts}
            with path.open("a") as file:
                print(json.dumps(line | {"task_ms": durations_ms}, separators=(",", ":")), file=file)
