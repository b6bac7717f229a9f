"""The threads on which a batch calls the functions that are its sources."""

import threading
from contextlib import suppress

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/netcdf4_functions_crash.md")
def test_functions_that_are_not_thread_safe_never_overlap(client, tmp_path):
    barrier, overlaps = threading.Barrier(2), []

    def load_cohort():
        with suppress(threading.BrokenBarrierError):
            barrier.wait(10)
            overlaps.append(True)
            barrier.abort()
        return [[1]]

    client.run_batch({name: lambda: load_cohort() for name in "ab"}, {"m": [[1]]}, tmp_path / "scores")
    assert not overlaps
