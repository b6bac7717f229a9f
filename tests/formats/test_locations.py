import functools
import http.server
import threading
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import zarr

from privmm.client.formats import (
    OUTPUT_SUFFIXES,
    check_output_path,
    open_source,
    parquet,
    parse_location,
    remote_locations,
    write_matrix,
)
from privmm.errors import InvalidInputError, PrivmmError
from tests.formats.http_server import serve_directory
from tests.formats.reading import read_matrix
from tests.formats.s3_server import run_s3_server
from tests.formats.test_binary_inputs import VALUES, WRITERS

FRAME = pd.DataFrame(VALUES, [f"p{index}" for index in range(len(VALUES))]).add_prefix("f")
TABLE_WRITERS = {
    "a b[1]*.csv": lambda path, _: FRAME.to_csv(path),
    "a.csv.gz": lambda path, _: FRAME.to_csv(path),
    "a.parquet": lambda path, _: FRAME.to_parquet(path, row_group_size=10),
}


@pytest.fixture(params=["local", "s3", "memory"])
def directory(request, tmp_path):
    if request.param == "s3":
        return parse_location(f"{request.getfixturevalue('bucket_url')}/prefix/")
    location = parse_location(tmp_path if request.param == "local" else f"memory://{tmp_path.name}")
    location.create_directory()
    return location


@pytest.mark.parametrize("name", WRITERS | TABLE_WRITERS)
def test_each_format_is_read_from_s3(s3, bucket_url, tmp_path, monkeypatch, name):
    monkeypatch.setattr(remote_locations, "REQUEST_SIZE_BYTES", 350)
    (WRITERS | TABLE_WRITERS)[name](tmp_path / name, VALUES)
    for path in tmp_path.rglob("*"):
        if path.is_file():
            s3.pipe_file(f"{bucket_url}/{path.relative_to(tmp_path)}", path.read_bytes())
    rows, matrix = read_matrix(f"{bucket_url}/{name}")
    assert (rows, matrix.row_ids) == (VALUES.tolist(), list(FRAME.index) if name in TABLE_WRITERS else None)


@pytest.mark.parametrize("column_bytes", [100, 1 << 20], ids=["bands", "sequential"])
@pytest.mark.parametrize("column_count", [5, 300])
def test_remote_parquet_is_fetched_by_row_groups(bucket_url, monkeypatch, column_bytes, column_count):
    monkeypatch.setattr(parquet, "_REMOTE_BAND_BYTES", column_bytes * column_count)
    monkeypatch.setattr(remote_locations, "REQUEST_SIZE_BYTES", 300 * column_count)
    values = np.random.default_rng(0).integers(-(2**40), 2**40, (200, column_count))
    frame = pd.DataFrame(values, [f"p{index}" for index in range(200)]).add_prefix("f")
    parse_location(f"{bucket_url}/a.parquet").write_bytes(frame.to_parquet(row_group_size=30))
    rows, matrix = read_matrix(f"{bucket_url}/a.parquet")
    assert (rows, matrix.row_ids) == (values.tolist(), list(frame.index))


def test_wide_remote_row_group_is_fetched_once_in_bands(bucket_url, monkeypatch):
    monkeypatch.setattr(remote_locations, "REQUEST_SIZE_BYTES", 400_000)
    monkeypatch.setattr(parquet, "_REMOTE_BAND_BYTES", 1 << 19)
    values = np.random.default_rng(0).integers(-(2**15), 2**15, (500, 300))
    frame = pd.DataFrame(
        {f"f{index}": values[:, index].astype(("f8", "i2", "i8")[index % 3]) for index in range(300)}
    )
    data, url = frame.to_parquet(), f"{bucket_url}/a.parquet"
    parse_location(url).write_bytes(data)
    file_system = parse_location(url).file_system
    sizes, cat_file = [], file_system.cat_file

    def record_range(path, start, end):
        sizes.append(end - start)
        return cat_file(path, start=start, end=end)

    monkeypatch.setattr(file_system, "cat_file", record_range)
    assert read_matrix(url)[0] == values.tolist()
    band_sizes = sizes[2:]  # The footer takes two requests.
    assert len(band_sizes) == 3 and max(sizes) < len(data) / 2
    assert 0.8 * len(data) < sum(band_sizes) < len(data)
    with open_source(url) as source:
        parse_location(url).write_bytes(data[:100] + bytes([data[100] ^ 1]) + data[101:])
        with pytest.raises(InvalidInputError, match="changed while it was read"):
            list(source.iterate_blocks(100))


def test_object_replaced_during_a_read_is_refused(bucket_url, monkeypatch):
    monkeypatch.setattr(remote_locations, "REQUEST_SIZE_BYTES", 1 << 14)
    url, shape = f"{bucket_url}/a.npy", (4000, 8)
    write_matrix(url, shape, [np.zeros(shape, int)])
    with open_source(url) as source:
        write_matrix(url, shape, [np.ones(shape, int)])
        with pytest.raises(InvalidInputError, match="changed while it was read"):
            list(source.iterate_blocks(100))


@pytest.mark.parametrize("name", ["a.npy", "a.zarr"])
def test_input_that_is_rewritten_during_a_read_is_refused(directory, name):
    def write_values(values):
        if name == "a.npy":
            write_matrix(directory / name, values.shape, [values])
        else:
            zarr.create_array(str(directory / name), data=values, chunks=(30, 7), overwrite=True)

    write_values(VALUES)
    with open_source(directory / name) as source:
        write_values(VALUES + 1)
        with pytest.raises(InvalidInputError, match="changed while it was read"):
            list(source.iterate_blocks(100))


@pytest.mark.parametrize("suffix", OUTPUT_SUFFIXES)
def test_output_appears_whole_or_not_at_all(directory, monkeypatch, suffix):
    def iterate_blocks(error=None):
        yield VALUES[:10]
        assert location.read_bytes() == b"previous"
        if error:
            raise error
        yield VALUES[10:]

    location = directory / f"c{suffix}"
    location.write_bytes(b"previous")
    with pytest.raises(KeyboardInterrupt):
        write_matrix(str(location), VALUES.shape, iterate_blocks(KeyboardInterrupt))
    assert (directory.list_children(), location.read_bytes()) == ([location], b"previous")
    write_matrix(str(location), VALUES.shape, iterate_blocks())
    metadata = [directory / f"c{suffix}-metadata.json"] if suffix.startswith((".csv", ".tsv")) else []
    assert (directory.list_children(), read_matrix(location)[0]) == ([location, *metadata], VALUES.tolist())


def test_multipart_upload_is_committed_or_aborted(s3, bucket_url):
    location, data = parse_location(f"{bucket_url}/large"), np.random.default_rng(0).bytes(70 << 20)
    with pytest.raises(KeyboardInterrupt), location.open_output() as file:
        file.write(data)
        raise KeyboardInterrupt
    assert (location.get_status(), s3.list_multipart_uploads(location.parent.path)) == (None, [])
    location.write_bytes(data)
    assert location.read_bytes() == data


def test_listing_and_versions(directory):
    (directory / "site=b").create_directory()
    first, second = directory / "a.csv", directory / "site=b" / "part-0.csv"
    first.write_bytes(b"1")
    second.write_bytes(b"")
    assert directory.list_children() == [first, second.parent]
    assert (second.parent.is_directory(), first.is_directory(), second.parent.get_status()) == (
        True,
        False,
        None,
    )
    assert set(directory.list_files()) == {first.get_status(), second.get_status()}
    [status] = first.list_files()
    first.write_bytes(b"2")
    assert first.get_status().size_bytes == status.size_bytes == 1
    assert first.get_status().version != status.version
    first.delete_file()
    first.delete_file()
    assert (first.get_status(), second.read_bytes()) == (None, b"")


def test_writes_of_another_client_are_seen(s3, bucket_url):
    directory = parse_location(bucket_url)
    assert directory.list_children() == []
    s3.pipe_file(f"{bucket_url}/a.csv", b"1")
    assert directory.list_children() == [directory / "a.csv"]


def test_unusable_urls_are_refused(bucket_url, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for url, message in [
        (f"{bucket_url}-absent/scores/c.npy", "-absent does not exist"),
        (Path(f"{bucket_url}/c.npy"), "one slash"),
        ("nosuch://bucket/c.npy", "nosuch://"),
    ]:
        with pytest.raises(InvalidInputError, match=message):
            write_matrix(url, (1, 1), [np.ones((1, 1), int)])
    with pytest.raises(InvalidInputError, match=f"{bucket_url}/a.csv does not exist"):
        read_matrix(f"{bucket_url}/a.csv")
    assert list(tmp_path.iterdir()) == []


def test_credential_may_be_limited_to_a_prefix(bucket_url, monkeypatch):
    async def refuse_bucket_request(method, *arguments, **options):
        if not options.get("Key") and not options.get("Prefix"):
            raise PermissionError("Access Denied")
        return await call_s3(method, *arguments, **options)

    file_system = parse_location(bucket_url).file_system
    call_s3 = file_system._call_s3
    monkeypatch.setattr(file_system, "_call_s3", refuse_bucket_request)
    write_matrix(f"{bucket_url}/data/a.parquet", VALUES.shape, [VALUES])
    assert read_matrix(f"{bucket_url}/data")[0] == VALUES.tolist()


def test_loss_of_the_server_is_an_error():
    with run_s3_server() as server:
        location = parse_location("s3://bucket/c.npy")
        location.file_system.mkdir("bucket")
        location.file_system.retries = 1
        with pytest.raises(OSError, match=r"s3://bucket/c\.npy"), location.open_output() as file:
            file.write(b"data")
            server.kill()
            server.wait()


def test_http_and_file_urls(tmp_path, monkeypatch):
    FRAME.to_csv(tmp_path / "a.csv")
    assert read_matrix(f"file://{tmp_path}/a.csv")[0] == VALUES.tolist()
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=tmp_path)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://user:secret@127.0.0.1:{server.server_port}/a.csv?signature=secret"
        try:
            assert read_matrix(url)[0] == VALUES.tolist()
            with pytest.raises(InvalidInputError, match="can only be read"):
                check_output_path(url)
            monkeypatch.setattr(remote_locations, "REQUEST_SIZE_BYTES", 350)
            assert read_matrix(url)[0] == VALUES.tolist()  # This server ignores range requests.
        finally:
            server.shutdown()


def test_text_behind_a_signed_url(tmp_path):
    class SignedHandler(http.server.SimpleHTTPRequestHandler):
        def send_head(self):
            return super().send_head() if self.path == "/a.csv?signature=a/b" else self.send_error(403)

    FRAME.to_csv(tmp_path / "a.csv")
    handler = functools.partial(SignedHandler, directory=tmp_path)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            rows, _ = read_matrix(f"http://127.0.0.1:{server.server_port}/a.csv?signature=a/b")
        finally:
            server.shutdown()
    assert rows == VALUES.tolist()


def test_key_with_a_version_replaces_no_other_object(s3, bucket_url):
    s3.pipe_file(f"{bucket_url}/a", b"kept")
    with pytest.raises(InvalidInputError, match=r"versionId.*not supported"):
        write_matrix(f"{bucket_url}/a?versionId=1.npy", VALUES.shape, [VALUES])
    with pytest.raises(OSError, match=r"versionId.*not supported"):
        (parse_location(bucket_url) / "a?versionId=1.npy").write_bytes(b"new")
    assert s3.cat_file(f"{bucket_url}/a") == b"kept"


def test_body_that_ends_early_is_refused(tmp_path):
    class TruncatingHandler(http.server.SimpleHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200 if self.path == "/a.csv" else 404)
            self.end_headers()
            self.wfile.write((tmp_path / "a.csv").read_bytes()[:-2])

    (tmp_path / "a.csv").write_text("id,age\np1,54\n")
    handler = functools.partial(TruncatingHandler, directory=tmp_path)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            with pytest.raises(InvalidInputError, match="received 11 of 13 bytes"):
                read_matrix(f"http://127.0.0.1:{server.server_port}/a.csv")
        finally:
            server.shutdown()


@pytest.mark.parametrize("status", [400, 409])
def test_unsigned_request_may_fail_with_another_status(tmp_path, status):
    FRAME.to_csv(tmp_path / "a.csv")
    with serve_directory(tmp_path, lambda request: None if "?" in request.path else status) as url:
        assert read_matrix(f"{url}/a.csv?signature=a")[0] == VALUES.tolist()


@pytest.mark.parametrize("name", TABLE_WRITERS)
def test_path_need_not_be_utf8(tmp_path, name):
    TABLE_WRITERS[name](tmp_path / name, VALUES)
    assert read_matrix((tmp_path / name).rename(tmp_path / f"\udcfc{name}"))[0] == VALUES.tolist()


@pytest.mark.parametrize(("status", "is_transient"), [(404, False), (403, False), (503, True), (429, True)])
def test_http_outage_is_not_an_absent_file(tmp_path, status, is_transient):
    with serve_directory(tmp_path, lambda request: status) as url, pytest.raises(PrivmmError) as error:
        read_matrix(f"{url}/a.csv?signature=secret")
    assert error.value.kind.is_transient == is_transient == ("does not exist" not in str(error.value))
    assert "secret" not in str(error.value)
