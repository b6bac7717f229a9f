"""A link to a Zarr subgroup is refused if a coordinate that it inherits is unreadable."""

import pytest
import xarray as xr
from zarr.storage import LocalStore

from privmm.errors import InvalidInputError
from tests.formats.test_container_labels import NAMES, VALUES, read_labels

pytestmark = pytest.mark.filterwarnings("ignore::FutureWarning")


@pytest.fixture
def create_link(tmp_path, monkeypatch):
    def create(coordinates, denied_names):
        async def read_key(store, key, *arguments, **keywords):  # File modes do not restrict root.
            if (store.root / key).parent in [root / name for name in denied_names]:
                raise PermissionError(key)
            return await original_get(store, key, *arguments, **keywords)

        site = xr.DataArray(VALUES, coordinates, ("patient", "feature"), "x").to_dataset()
        xr.DataTree.from_dict({"/": site.coords.to_dataset(), "/a": site}).to_zarr(root, consolidated=False)
        (tmp_path / "a.zarr").symlink_to(root / "a")
        monkeypatch.setattr(LocalStore, "get", read_key)
        return tmp_path / "a.zarr"

    root, original_get = tmp_path / "study.zarr", LocalStore.get
    return create


@pytest.mark.parametrize("denied_name", ["", "feature"])
def test_unreadable_inherited_coordinate_is_refused(create_link, denied_name):
    path = create_link({"feature": NAMES}, [denied_name])
    with pytest.raises(InvalidInputError, match=r"'feature'.*denies access.*column_names"):
        read_labels(path)
    assert read_labels(path, column_names=NAMES) == (None, NAMES)


def test_unreadable_coordinate_does_not_hide_the_other(create_link):
    path = create_link({"patient": [9, 7, 8], "feature": NAMES}, ["patient"])
    assert read_labels(path, row_ids=False) == (None, NAMES)


def test_unreadable_ancestor_without_coordinates_is_ignored(create_link):
    assert read_labels(create_link({}, [""])) == (None, None)
