import secrets

import pytest
import s3fs

from tests.formats.s3_server import run_s3_server


@pytest.fixture(scope="module")
def s3():
    with run_s3_server():
        yield s3fs.S3FileSystem(use_listings_cache=False)


@pytest.fixture
def bucket_url(s3):
    name = f"test-{secrets.token_hex(6)}"
    s3.mkdir(name)
    return f"s3://{name}"
