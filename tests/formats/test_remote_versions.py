"""A remote input that changes while it is read gives one whole version, or is refused."""

import gzip
import hashlib
import http.server
import re
import threading
import time
from types import SimpleNamespace

import numpy as np
import pandas as pd
import pytest
import s3fs
import xarray as xr
import zarr

from privmm.client.batch.inputs import FileInput
from privmm.client.formats import open_source, parse_location, remote_locations, zarr_stores
from privmm.errors import InvalidInputError
from tests.formats.reading import read_matrix

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")

VALUES = np.arange(1, 161).reshape(40, 4)
OLD_ETAG, NEW_ETAG = {"ETag": '"old"'}, {"ETag": '"new"'}
OLD_DATE, NEW_DATE = ({"Last-Modified": f"{day} Jan 2026 00:00:00 GMT"} for day in ("Mon, 05", "Tue, 06"))
ZARR_OPENERS = {
    "url": lambda url: url,
    "array": lambda url: zarr.open_group(url, mode="r")["x"],
}


@pytest.fixture
def server(tmp_path):
    """Serve `tmp_path`. `get_headers` returns the extra headers of a response, or None for status 404."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            path = tmp_path / self.path.partition("?")[0].removeprefix("/store").lstrip("/")
            if not path.is_file() or (headers := state.get_headers(self)) is None:
                return self.send_error(404)
            status, body = 200, path.read_bytes()
            if "Location" in headers:
                status, body = 302, b""
            elif match := re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", "")):
                status, body = 206, body[int(match[1]) : int(match[2]) + 1]
            body = gzip.compress(body) if "Content-Encoding" in headers else body
            self.send_response(status)
            for name, value in (headers | {"Content-Length": len(body)}).items():
                self.send_header(name, value)
            self.end_headers()
            return self.wfile.write(body if self.command == "GET" else b"")

        def do_HEAD(self):
            self.do_GET()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as listener:
        listener.socket.listen(64)
        state = SimpleNamespace(url=f"http://127.0.0.1:{listener.server_port}", get_headers=lambda _: {})
        threading.Thread(target=listener.serve_forever, args=(0.01,), daemon=True).start()
        yield state
        listener.shutdown()


@pytest.fixture(params=["memory", "disk"])
def file_url(request, server, tmp_path, monkeypatch):
    np.save(tmp_path / "a.npy", VALUES)
    if request.param == "disk":
        monkeypatch.setattr(remote_locations, "_MAX_MEMORY_BYTES", 0)
    return f"{server.url}/a.npy"


def write_zarr(store, zarr_format=3, **encoding):
    dataset = xr.Dataset({"x": (("patient_id", "feature"), VALUES)}, {"patient_id": np.arange(40) + 100})
    encodings = {"x": {"chunks": (10, 4), **encoding}, "patient_id": {"chunks": (39,)}}
    dataset.to_zarr(store, mode="w", zarr_format=zarr_format, encoding=encodings)


def assert_refused(source, **options):
    with pytest.raises(InvalidInputError, match="changed while it was read"):
        read_matrix(source, **options)


def test_compressed_response_is_read(server, file_url):
    server.get_headers = lambda request: {} if request.command == "HEAD" else {"Content-Encoding": "gzip"}
    assert read_matrix(file_url)[0] == VALUES.tolist()


def test_get_has_the_request_headers_of_head(server, file_url, monkeypatch):
    monkeypatch.setitem(parse_location(file_url).file_system.kwargs, "headers", {"X-Token": "a"})
    server.get_headers = lambda request: (
        request.headers["X-Token"] and {"ETag": f'"{request.headers["Accept-Encoding"]}"'}
    )
    assert read_matrix(file_url)[0] == VALUES.tolist()


def create_redirect(get_store_headers, methods):
    def get_headers(request):
        if request.path.startswith("/store"):
            return get_store_headers(request)
        location = f"/store{request.path}?signature={time.time_ns()}"
        return {"Location": location} if request.command in methods else {"ETag": '"portal"'}

    return get_headers


@pytest.mark.parametrize("methods", [["GET"], ["GET", "HEAD"]])
def test_redirect_to_a_signed_url_is_read(server, file_url, methods):
    server.get_headers = create_redirect(lambda _: NEW_ETAG, methods)
    assert read_matrix(file_url.replace("//", "//user:password@") + "?token=1")[0] == VALUES.tolist()


@pytest.mark.parametrize("headers", [None, OLD_ETAG], ids=["absent", "stale"])
@pytest.mark.parametrize(
    ("opener", "key", "options"),
    [
        *((opener, "x/c/2/0", {}) for opener in ZARR_OPENERS),
        ("url", "x/2.0", {"zarr_format": 2}),
        ("url", "x/c/1/0", {"shards": (20, 4)}),
        ("url", "patient_id/c/1", {}),
    ],
)
def test_http_chunk_that_differs_from_its_head_is_refused(server, tmp_path, opener, key, options, headers):
    write_zarr(tmp_path / "a.zarr", **options)
    source = ZARR_OPENERS[opener](f"{server.url}/a.zarr")
    server.get_headers = lambda request: (
        headers if request.command == "GET" and request.path.endswith(key) else NEW_ETAG
    )
    assert_refused(source, row_ids="patient_id")
    server.get_headers = lambda _: NEW_ETAG
    assert read_matrix(source)[0] == VALUES.tolist()


@pytest.mark.parametrize("opener", ZARR_OPENERS)
def test_s3_chunk_that_is_rewritten_during_its_read_is_refused(bucket_url, monkeypatch, opener):
    async def read_during_rewrite(file_system, path, **options):
        data = await cat_file(file_system, path, **options)
        if not path.endswith("x/c/2/0"):
            return data
        await file_system._rm_file(path)
        try:
            return await cat_file(file_system, path, **options)
        finally:
            await file_system._pipe_file(path, data)

    write_zarr(f"{bucket_url}/a.zarr")
    source, cat_file = ZARR_OPENERS[opener](f"{bucket_url}/a.zarr"), s3fs.S3FileSystem._cat_file
    with monkeypatch.context() as patch:
        patch.setattr(s3fs.S3FileSystem, "_cat_file", read_during_rewrite)
        assert_refused(source)
    assert read_matrix(source)[0] == VALUES.tolist()


def test_batch_detects_an_identical_rewrite_of_a_directory_and_keeps_its_key(bucket_url):
    """The batch may have read the directory while it was incomplete."""
    location = parse_location(f"{bucket_url}/a.zarr")
    write_zarr(str(location))
    item = FileInput("a", location, "features", {})
    key = item.key
    item.verify_key()
    time.sleep(1.1)  # LastModified counts whole seconds.
    write_zarr(str(location))
    with pytest.raises(InvalidInputError, match="changed while the batch ran"):
        item.verify_key()
    assert FileInput("a", location, "features", {}).key == key


def test_batch_accepts_an_identical_rewrite_of_a_file(bucket_url):
    location = parse_location(f"{bucket_url}/a.csv")
    location.write_bytes(b"a,b\n1,2\n")
    item = FileInput("a", location, "features", {})
    time.sleep(1.1)  # LastModified counts whole seconds.
    location.write_bytes(b"a,b\n1,2\n")
    item.verify_key()


def test_s3_file_that_is_replaced_and_restored_during_its_read_is_refused(s3, bucket_url, monkeypatch):
    def read_other_version(path):
        s3.pipe_file(path, b"a,b\n3,4\n")
        data = cat_file(path)
        s3.pipe_file(path, b"a,b\n1,2\n")
        return data

    location = parse_location(f"{bucket_url}/a.csv")
    s3.pipe_file(location.path, b"a,b\n1,2\n")
    time.sleep(1.1)  # LastModified counts whole seconds.
    cat_file = location.file_system.cat_file
    monkeypatch.setattr(location.file_system, "cat_file", read_other_version)
    assert_refused(str(location))


@pytest.mark.parametrize("max_memory_bytes", [0, 1 << 20])
@pytest.mark.parametrize("suffix", ["npy", "csv", "parquet"])
def test_file_that_is_replaced_after_each_response_is_read_in_one(
    server, tmp_path, monkeypatch, suffix, max_memory_bytes
):
    path, versions = tmp_path / f"a.{suffix}", [VALUES]

    def save_version():
        table = pd.DataFrame(versions[-1], columns=list("abcd"))
        np.save(path, versions[-1]) if suffix == "npy" else getattr(table, f"to_{suffix}")(path, index=False)

    def replace_file(request):
        if request.command == "GET":
            save_version()
            versions.append(versions[-1][::-1])
        return NEW_ETAG

    save_version()
    monkeypatch.setattr(remote_locations, "REQUEST_SIZE_BYTES", 64)
    monkeypatch.setattr(remote_locations, "_MAX_MEMORY_BYTES", max_memory_bytes)
    server.get_headers = replace_file
    assert (read_matrix(f"{server.url}/a.{suffix}")[0], len(versions)) == (VALUES.tolist(), 2)


def test_batch_identifies_an_http_file_by_the_bytes_that_it_scores(server, file_url, tmp_path):
    def open_input():
        return FileInput("a", parse_location(file_url), "features", {})

    server.get_headers = lambda _: NEW_ETAG
    item = open_input()
    assert item.key == open_input().key
    np.save(tmp_path / "a.npy", -VALUES)
    assert item.key != open_input().key
    assert read_matrix(item.source)[0] == VALUES.tolist()


@pytest.mark.parametrize(
    ("opener", "key", "zarr_format"),
    [
        *((opener, "x/zarr.json", 3) for opener in ZARR_OPENERS),
        ("url", "x/.zarray", 2),
        ("url", "x/.zattrs", 2),
        ("url", "patient_id/zarr.json", 3),
    ],
)
def test_http_metadata_that_differs_from_its_head_is_refused(server, tmp_path, opener, key, zarr_format):
    write_zarr(tmp_path / "a.zarr", zarr_format)
    source = ZARR_OPENERS[opener](f"{server.url}/a.zarr")
    server.get_headers = lambda request: (
        OLD_ETAG if request.command == "GET" and request.path.endswith(key) else NEW_ETAG
    )
    assert_refused(source, row_ids="patient_id")
    server.get_headers = lambda _: NEW_ETAG
    assert read_matrix(source)[0] == VALUES.tolist()


@pytest.mark.parametrize("opener", ["url", "array"])
@pytest.mark.parametrize("owner", ["", "site/"])
@pytest.mark.parametrize(("zarr_format", "key"), [(2, ".zattrs"), (3, "zarr.json")])
def test_http_group_labels_that_differ_from_their_head_are_refused(
    server, tmp_path, zarr_format, key, owner, opener
):
    group = zarr.create_group(tmp_path / "a.zarr", zarr_format=zarr_format)
    group["site/x"] = VALUES
    (group["site"] if owner else group).attrs.update(feature_names=list("abcd"), means=[np.nan] * 4)
    zarr.consolidate_metadata(group.store)
    url = f"{server.url}/a.zarr"
    source = url if opener == "url" else zarr.open_group(url, mode="r")["site/x"]
    server.get_headers = lambda request: (
        OLD_ETAG if request.command == "GET" and request.path == f"/a.zarr/{owner}{key}" else NEW_ETAG
    )
    options = {"column_names": f"{owner}feature_names"}
    assert_refused(source, **options)
    server.get_headers = lambda _: NEW_ETAG
    assert read_matrix(source, **options)[1].column_names == list("abcd")


@pytest.mark.parametrize(
    ("head_headers", "get_headers"),
    [
        ({}, {}),
        ({}, NEW_ETAG | NEW_DATE),
        (NEW_ETAG | NEW_DATE, {}),
        (NEW_DATE, NEW_ETAG),
        (NEW_ETAG, {"ETag": 'W/"new"'}),
        ({"ETag": 'W/"new"'}, {"ETag": "new"}),
        (NEW_ETAG, {"ETag": '"new-gzip"', "Content-Encoding": "gzip"}),
        ({"ETag": '"inode1"'} | NEW_DATE, {"ETag": '"inode2"'} | NEW_DATE),
        (NEW_ETAG | OLD_DATE, NEW_ETAG | NEW_DATE),
        (NEW_DATE, {"Last-Modified": "Tuesday, 06-Jan-26 00:00:00 GMT"}),
        ({"ETag": f'"{hashlib.sha1().hexdigest()}"'}, NEW_ETAG),
    ],
)
def test_unchanged_zarr_with_differing_validators_is_read(server, tmp_path, head_headers, get_headers):
    write_zarr(tmp_path / "a.zarr")
    server.get_headers = lambda request: head_headers if request.command == "HEAD" else get_headers
    assert read_matrix(f"{server.url}/a.zarr")[0] == VALUES.tolist()


def test_stale_http_metadata_that_expires_before_its_head_is_refused(server, tmp_path):
    def get_headers(request):
        if request.command == "HEAD" and request.path.endswith("c/0/0"):
            array.attrs["scale_factor"] = 3
        return NEW_ETAG

    array = zarr.create_array(tmp_path / "a.zarr", data=VALUES, attributes={"scale_factor": 2})
    server.get_headers = get_headers
    with pytest.raises(InvalidInputError, match="was rewritten"):
        read_matrix(f"{server.url}/a.zarr")


def test_http_zarr_without_an_attribute_file_is_read(server, tmp_path):
    zarr.create_array(tmp_path / "a.zarr", data=VALUES, zarr_format=2)
    (tmp_path / "a.zarr/.zattrs").unlink()
    server.get_headers = lambda _: NEW_ETAG
    assert read_matrix(f"{server.url}/a.zarr")[0] == VALUES.tolist()


def test_http_zarr_whose_labels_are_reordered_after_it_was_opened_is_refused(server, tmp_path):
    def get_headers(request):
        if request.command == "HEAD" and request.path.endswith("c/0/0"):
            array.attrs["feature_names"] = list("dcba")
        return NEW_ETAG

    array = zarr.create_array(tmp_path / "a.zarr", data=VALUES, attributes={"feature_names": list("abcd")})
    server.get_headers = get_headers
    assert_refused(f"{server.url}/a.zarr")


def test_open_array_is_read_after_rows_are_preallocated(tmp_path):
    writer = zarr.create_array(tmp_path / "a.zarr", data=VALUES, chunks=(10, 4))
    array = zarr.open_array(tmp_path / "a.zarr", mode="r")
    writer.resize((80, 4))
    assert read_matrix(array)[0] == VALUES.tolist()


def test_s3_part_that_is_replaced_and_restored_during_its_read_is_refused(s3, bucket_url):
    url, original = f"{bucket_url}/a/part-0.csv", b"id,age\np1,54\n"
    s3.pipe_file(url, original)
    with open_source(f"{bucket_url}/a") as matrix:
        s3.pipe_file(url, b"id,age\np1,99\n")
        blocks = matrix.iterate_blocks(1)
        assert next(blocks).tolist() == [[99]]
        time.sleep(1)  # LastModified counts whole seconds.
        s3.pipe_file(url, original)
        with pytest.raises(InvalidInputError, match="changed while it was read"):
            list(blocks)


@pytest.mark.parametrize("is_wrapped", [False, True], ids=["memory", "wrapper"])
def test_zarr_store_without_versions_is_checked_for_changes(tmp_path, is_wrapped):
    store = zarr.storage.WrapperStore(zarr.storage.LocalStore(tmp_path)) if is_wrapped else {}
    array = zarr.create_array(store, data=VALUES, chunks=(10, 4))
    assert read_matrix(array)[0] == VALUES.tolist()
    with open_source(array) as matrix, pytest.raises(InvalidInputError, match="changed while it was read"):
        for _ in matrix.iterate_blocks(10):
            array[:] = VALUES[::-1]


def test_chunk_that_gains_the_date_of_another_is_awaited(server, tmp_path, monkeypatch):
    """The other chunk's date may have been in the future when it was first seen."""
    zarr.create_array(tmp_path / "a.zarr", data=VALUES[:3], chunks=(1, 4))
    clock = SimpleNamespace(
        now=0.0, monotonic=lambda: clock.now, sleep=lambda delay_s: delays.append(delay_s)
    )
    monkeypatch.setattr(zarr_stores, "time", clock)
    for new_keys in (["c/0/0"], ["c/0/0", "c/1/0"]):
        clock.now, delays = clock.now + 10, []
        server.get_headers = lambda request, keys=tuple(new_keys): (
            NEW_DATE if request.path.endswith(keys) else OLD_DATE
        )
        read_matrix(f"{server.url}/a.zarr")
        assert delays[0] > 1


def test_open_array_whose_label_attribute_changes_is_never_bare(tmp_path):
    array = zarr.create_array(tmp_path / "a.zarr", data=VALUES)
    writer = zarr.open_array(tmp_path / "a.zarr")
    writer.attrs["feature_names"] = list("dcba")
    assert "feature_names" in read_matrix(array)[1].get_feature_axis().undeclared
    array = zarr.open_array(tmp_path / "a.zarr")
    del writer.attrs["feature_names"]
    assert read_matrix(array)[1].get_feature_axis().undeclared
    with pytest.raises(InvalidInputError, match="column_names"):
        read_matrix(array, column_names="feature_names")
