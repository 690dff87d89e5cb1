import shutil

import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.errors import InputError
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.preparation import prepare_grid
from cellvpp.numerics.arrays import BATTERY, EV_CHARGER, MAX_HOME_POWER_W, SOLAR
from tests.grid.support import copy_example


def prepare_network(network, **values):
    notes = []
    spec = GridSpec(network=str(network), **values)
    return prepare_grid(spec, Planning(), network.parent / "data", notes.append)[0], notes


def test_prepared_grid_is_reproducible_and_needs_no_original(tmp_path):
    network = copy_example(tmp_path)
    spec, _ = prepare_network(network)
    assert prepare_network(network)[0] == spec
    shutil.rmtree(network)

    assert open_grid(spec).build(range(1)).home_count == 30
    for unchanged in (spec, GridSpec(preset="town")):
        assert prepare_grid(unchanged, Planning(), tmp_path) == (unchanged, Planning())


def test_penetration_replaces_only_its_own_kind(tmp_path):
    network = copy_example(tmp_path, homes=["barn,mill-0,ABC,998"])
    from_file = open_grid(prepare_network(network)[0]).layout.device_counts.sum(axis=0)

    source = open_grid(prepare_network(network, battery_penetration=1.0, ev_penetration=0.0)[0])

    counts, homes = source.layout.device_counts.sum(axis=0), source.build(range(1)).homes
    assert counts[[BATTERY, EV_CHARGER, SOLAR]].tolist() == [31, 0, from_file[SOLAR]]
    assert (homes.solar_w + 2 * homes.battery_w).max() == MAX_HOME_POWER_W


def test_file_without_devices_gets_the_default_penetrations(tmp_path):
    network = copy_example(tmp_path)
    (network / "homes.csv").write_text("name,bus\n" + "".join(f"{i},mill-1\n" for i in range(30)))

    spec, notes = prepare_network(network)

    assert open_grid(spec).layout.device_counts.tolist() == [[5, 3, 24]]
    assert "assumed: grid.solar_penetration = 0.8" in notes
    assert any("no load" in note and "hill-transformer" in note for note in notes)


def test_invalid_network_writes_nothing(tmp_path):
    with pytest.raises(InputError, match="no supply"):
        prepare_network(copy_example(tmp_path, homes=["stranded,nowhere"]))
    assert not (tmp_path / "data").exists()
