"""A long listing must not keep the event loop from renewing the coordinator's lease."""

import asyncio
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import msgspec

from privmm.protocol.api import JobInfo

JOB_COUNT = 3500


def test_concurrent_listings_convert_a_bounded_number_of_jobs_in_one_turn(harness, client, monkeypatch):
    matrix = client.upload([[1]])
    job_ids = [job.id for job in client.submit_grid([matrix], [matrix] * JOB_COUNT)]
    counts, turn_counts, convert = Counter(), [], msgspec.convert

    def convert_and_count(value, target_type, **options):
        if target_type in (JobInfo, list[JobInfo]):
            if not counts:
                asyncio.get_running_loop().call_soon(lambda: turn_counts.append(counts.pop("jobs")))
            counts["jobs"] += len(value) if isinstance(value, list) else 1
        return convert(value, target_type, **options)

    monkeypatch.setattr(msgspec, "convert", convert_and_count)
    with ThreadPoolExecutor(4) as executor:
        for jobs in executor.map(lambda _: client.list_jobs(), range(4)):
            assert [job.id for job in jobs] == job_ids
    assert sum(turn_counts) >= 4 * JOB_COUNT and max(turn_counts) <= 1000
