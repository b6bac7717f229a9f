"""A text output is never seen with the scale of another."""

import contextlib
import itertools
import os
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest

from privmm.client.formats import write_matrix
from privmm.client.formats.locations import LocalLocation
from privmm.client.formats.provenance import read_declaration
from privmm.client.formats.remote_locations import RemoteLocation
from privmm.errors import InvalidInputError
from tests.formats.reading import read_matrix

BIT_PAIRS = [(2, 4), (0, 4), (2, 0), (None, 4)]
"""The fractional bits of the old table, if there is one, and of the new table."""


def save_score(path, fractional_bits, as_float=False):
    if fractional_bits is not None:
        options = {"fractional_bits": fractional_bits, "as_float": as_float, "column_names": ["risk"]}
        write_matrix(path, (1, 1), [np.array([[3 << fractional_bits]])], **options)


def read_score(path):
    """Return None if there is no table, or if its metadata file declares no scale."""
    with contextlib.suppress(FileNotFoundError, InvalidInputError):
        declaration = read_declaration(LocalLocation(path))
        return int(path.read_text().split()[-1]) / 2 ** (declaration.fractional_bits if declaration else 0)
    return None


@pytest.mark.parametrize(("old_bits", "new_bits"), BIT_PAIRS)
def test_no_crash_leaves_a_wrong_scale(tmp_path, monkeypatch, old_bits, new_bits):
    path, scores, replace = tmp_path / "c.csv", [], Path.replace

    def replace_and_read(source, target):
        replace(source, target)
        scores.append(read_score(path))

    save_score(path, old_bits)
    monkeypatch.setattr(Path, "replace", replace_and_read)
    save_score(path, new_bits)
    assert scores and set(scores) <= {3, None} and read_score(path) == 3


@pytest.mark.parametrize(("old_bits", "new_bits"), BIT_PAIRS)
def test_failed_fsync_changes_no_file_or_follows_the_new_table(tmp_path, monkeypatch, old_bits, new_bits):
    for failing_index in itertools.count():
        (directory := tmp_path / str(failing_index)).mkdir()
        save_score(path := directory / "c.csv", old_bits)
        old_files, indexes = {item: item.read_bytes() for item in directory.iterdir()}, itertools.count()

        def fail_once(descriptor, indexes=indexes, failing_index=failing_index):
            if next(indexes) == failing_index:
                raise OSError("planted failure")

        with monkeypatch.context() as patch, contextlib.suppress(OSError):
            patch.setattr(os, "fsync", fail_once)
            save_score(path, new_bits)
            break
        files = {item: item.read_bytes() for item in directory.iterdir()}
        if files.get(path) == old_files.get(path):
            assert files == old_files
        assert read_score(path) in (3, None)
    assert failing_index >= 4


def test_name_without_room_for_the_metadata_suffix_holds_only_an_unscaled_table(tmp_path):
    save_score(path := tmp_path / f"{'c' * 246}.csv", 0)
    with pytest.raises(InvalidInputError, match="exceeds 255 bytes"):
        save_score(path, 4)
    assert read_score(path) == 3


def test_link_has_the_scale_of_its_target(tmp_path):
    save_score(tmp_path / "scores.csv", 4)
    (tmp_path / "latest.csv").symlink_to("scores.csv")
    assert read_score(tmp_path / "latest.csv") == 3


@pytest.mark.parametrize("old_bits", [None, 4])
def test_credential_that_may_not_read_leaves_no_old_scale(bucket_url, monkeypatch, old_bits):
    def deny_access(location):
        raise PermissionError(str(location))

    save_score(url := f"{bucket_url}/c.csv", old_bits)
    with monkeypatch.context() as patch:
        for name in ("read_bytes", "get_status"):
            patch.setattr(RemoteLocation, name, deny_access)
        save_score(url, 0)
    assert read_matrix(url)[0] == [[3]]


@pytest.mark.parametrize(
    ("old_bits", "may_list"),
    [
        (None, True),
        (None, False),
        (4, True),
    ],
)
def test_credential_that_is_denied_all_metadata_leaves_no_old_scale(
    s3, bucket_url, monkeypatch, old_bits, may_list
):
    def deny_metadata(method):
        def call_method(location, *arguments):
            if location.name.endswith("-metadata.json"):
                raise PermissionError(str(location))
            return method(location, *arguments)

        return call_method

    save_score(url := f"{bucket_url}/c.csv", old_bits)
    with monkeypatch.context() as patch:
        for name in ("read_bytes", "get_status", "open_output") if may_list else ("make_request",):
            patch.setattr(RemoteLocation, name, deny_metadata(getattr(RemoteLocation, name)))
        with (
            pytest.raises(InvalidInputError, match="earlier table") if old_bits else contextlib.nullcontext()
        ):
            save_score(url, 0)
    assert int(s3.cat(url).split()[-1]) == 3 << (old_bits or 0)


@pytest.mark.parametrize("is_remote", [False, True])
def test_unreadable_metadata_refuses_its_table_only_if_it_exists(
    tmp_path, bucket_url, monkeypatch, is_remote
):
    directory, owner = (bucket_url, RemoteLocation) if is_remote else (tmp_path, LocalLocation)
    read_bytes = owner.read_bytes

    def deny_metadata(location):
        if location.name.endswith("-metadata.json"):
            raise PermissionError(str(location))
        return read_bytes(location)

    save_score(scaled := f"{directory}/scaled.csv", 2)
    save_score(plain := f"{directory}/plain.csv", 0)
    monkeypatch.setattr(owner, "read_bytes", deny_metadata)
    with pytest.raises(InvalidInputError, match="may declare a scale"):
        read_matrix(scaled)
    assert (read_matrix(scaled, raw_values=True)[0], read_matrix(plain)[0]) == ([[12]], [[3]])


@pytest.mark.parametrize(("name", "as_float"), [("c.csv", True), ("c.parquet", True), ("c.parquet", False)])
def test_floats_and_parquet_need_no_metadata_file(bucket_url, monkeypatch, name, as_float):
    """A credential that may not list gets the same denial for an absent file, so a CSV's scale is unknown."""
    save_score(url := f"{bucket_url}/{name}", 2, as_float)
    read_bytes = RemoteLocation.read_bytes

    def deny_metadata(location):
        if location.name.endswith("-metadata.json"):
            raise PermissionError(str(location))
        return read_bytes(location)

    monkeypatch.setattr(RemoteLocation, "read_bytes", deny_metadata)
    monkeypatch.setattr(RemoteLocation, "is_listed", Mock(side_effect=PermissionError(bucket_url)))
    with contextlib.nullcontext() if as_float else pytest.raises(InvalidInputError, match=r"2\^-2"):
        assert read_matrix(url)[0] == [[3]]
