import numpy as np
import pytest

from cellvpp.errors import InputError
from cellvpp.grid.stored import StoredGrid
from tests.grid.support import assert_parts_equal_whole, copy_example, import_file


def test_saved_grid_builds_the_same_feeders_in_any_partition(tmp_path):
    network = copy_example(
        tmp_path,
        buses=["island,0.4,1.02", "island-end,0.4"],
        branches=["island-line,island,island-end,0.05,0.01,100"],
        homes=["lighthouse,island-end,B,5"],
    )
    original = import_file(network).source

    loaded = StoredGrid.load(original.save(tmp_path / "data"))

    assert loaded.fingerprint == original.fingerprint
    assert_parts_equal_whole(loaded, [range(1), range(1, 2)])
    island = loaded.build(range(1, 2))
    assert (island.first_cell, island.source_voltage_pu[0]) == (2, pytest.approx(1.02))
    assert island.get_home_name(0) == "lighthouse"
    assert island.get_bus_name(0, island.lv.connection_bus[0]) == "island-end"


def test_other_version_and_corrupt_archive_are_refused(tmp_path):
    path = tmp_path / "grid.npz"
    np.savez(path, format_version=99)
    with pytest.raises(InputError, match="format version is 99"):
        StoredGrid.load(path)
    path.write_bytes(path.read_bytes()[:50])
    with pytest.raises(InputError, match="cannot read the imported grid"):
        StoredGrid.load(path)


def test_archive_without_the_optional_fields_keeps_its_fingerprint(tmp_path):
    original = import_file(copy_example(tmp_path)).source
    path = original.save(tmp_path)
    with np.load(path) as archive:
        optional_fields = ("unbalanced_power", "neutral_rating_va")
        arrays = {key: archive[key] for key in archive if not key.endswith(optional_fields)}
    np.savez(path, **arrays)

    assert StoredGrid.load(path).fingerprint == original.fingerprint
