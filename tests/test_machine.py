"""Limits of cgroups, on mock trees."""

import os
from types import SimpleNamespace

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


@pytest.mark.parametrize(
    ("file_system", "device", "options", "expected"),
    [
        ("ext4", "/dev/vda", "rw", False),
        ("tmpfs", "none", "rw", True),
        ("ramfs", "none", "rw", True),
        ("ext4", "/dev/zram0", "rw", True),
        ("overlay", "overlay", "rw,upperdir={root}/ram,workdir=/work", True),
        ("overlay", "overlay", "rw,upperdir={root}/disk,workdir=/work", False),
        ("overlay", "overlay", "rw,upperdir={root}/mount/cache,workdir=/work", False),
    ],
)
def test_last_mount_of_the_nearest_ancestor_decides_whether_files_take_memory(
    tmp_path, monkeypatch, file_system, device, options, expected
):
    root = tmp_path.resolve()
    for name in ("ram", "disk", "mount/cache"):
        (root / name).mkdir(parents=True)
    (root / "link").symlink_to(root / "mount/cache")
    rows = [
        (root, "ext4", "/dev/vda", "rw"),
        (root / "ram", "tmpfs", "none", "rw"),
        (root / "mount", "ext4" if expected else "tmpfs", "none", "rw"),
        (root / "mount", file_system, device, options.format(root=root)),
    ]
    mounts = [SimpleNamespace(mountpoint=str(a), fstype=b, device=c, opts=d) for a, b, c, d in rows]
    monkeypatch.setattr(psutil, "disk_partitions", lambda all: mounts)
    assert machine.is_memory_backed(root / "link") == expected
