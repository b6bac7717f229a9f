"""Limits of cgroups, on mock trees."""

import os

import psutil
import pytest

from privmm import machine

MIB = 1 << 20
UNLIMITED_V1 = 9223372036854771712
V1_MEMBERSHIP = "5:cpuset:/\n4:cpu,cpuacct:/a/b\n3:memory:/a/b\n1:name=systemd:/a/b\n0::/a/b"


@pytest.fixture
def create_tree(tmp_path, monkeypatch):
    monkeypatch.setattr(machine, "_CGROUP_DIRECTORY", tmp_path)
    monkeypatch.setattr(machine, "_MEMBERSHIP_PATH", tmp_path / "membership")
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(16))

    def write_files(membership, files):
        for name, content in (files | ({"membership": membership} if membership else {})).items():
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name).write_text(f"{content}\n")

    return write_files


@pytest.mark.parametrize(
    ("membership", "files", "expected"),
    [
        ("0::/", {"memory.max": MIB}, MIB),
        ("0::/a/b", {"a/b/memory.max": MIB, "a/memory.max": "max"}, MIB),
        ("0::/a/b", {"a/b/memory.max": "max", "a/memory.max": MIB}, MIB),
        ("0::/a/b", {"a/b/memory.max": 2 * MIB, "a/memory.max": MIB, "a/c/memory.max": 1}, MIB),
        ("0::/a:b", {"a:b/memory.max": 2 * MIB, "a:b/memory.high": MIB}, MIB),
        ("0::/docker/id", {"memory.max": MIB}, MIB),
        ("0::/a", {"a/memory.max": "max", "b/memory.max": MIB}, None),
        (V1_MEMBERSHIP, {"memory/a/b/memory.limit_in_bytes": MIB}, MIB),
        (V1_MEMBERSHIP, {"memory/a/b/memory.limit_in_bytes": UNLIMITED_V1}, None),
        (V1_MEMBERSHIP, {"memory/a/memory.limit_in_bytes": MIB}, MIB),
        (V1_MEMBERSHIP, {"memory/memory.limit_in_bytes": MIB}, MIB),
        (None, {}, None),
    ],
)
def test_memory_is_the_lowest_limit_of_the_cgroup_and_its_ancestors(create_tree, membership, files, expected):
    create_tree(membership, files)
    assert machine.get_memory_bytes() == (expected or psutil.virtual_memory().total)


@pytest.mark.parametrize(
    ("membership", "files", "expected"),
    [
        ("0::/", {"cpu.max": "250000 100000"}, 2),
        ("0::/a/b", {"a/b/cpu.max": "max 100000", "a/cpu.max": "300000 100000"}, 3),
        ("0::/a", {"a/cpu.max": "50000 100000"}, 1),
        ("0::/a", {"a/cpu.max": "6400000 100000"}, 16),
        (V1_MEMBERSHIP, {"cpu/a/cpu.cfs_quota_us": 200000, "cpu/a/cpu.cfs_period_us": 50000}, 4),
        (V1_MEMBERSHIP, {"cpu/a/b/cpu.cfs_quota_us": -1, "cpu/a/b/cpu.cfs_period_us": 100000}, 16),
        (None, {}, 16),
    ],
)
def test_cores_are_the_lowest_quota_of_the_cgroup_and_its_ancestors(create_tree, membership, files, expected):
    create_tree(membership, files)
    assert machine.count_cores() == expected
