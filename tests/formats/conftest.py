import secrets

import h5py
import numpy as np
import pytest
import s3fs
import zarr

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


@pytest.fixture(params=["a.h5", "a.zarr"])
def save_container(request, tmp_path):
    """A name with `@` is an attribute of the member before it."""

    def save(members):
        path = tmp_path / request.param
        root = h5py.File(path, "w") if path.suffix == ".h5" else zarr.open_group(path, mode="w")
        for name, value in members.items():
            owner, is_attribute, attribute = name.partition("@")
            if is_attribute:
                (root[owner] if owner else root).attrs[attribute] = value
            elif path.suffix == ".h5":
                root[name] = value
            else:
                is_text = isinstance(value[0], str)
                root.create_array(name, data=np.array(value, "T" if is_text else None))
        if path.suffix == ".h5":
            root.close()
        return path

    return save
