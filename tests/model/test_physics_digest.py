"""A feeder's digest changes with every field that is not known to be harmless."""

import numpy as np
import pytest
from msgspec import convert

from cellvpp.envelopes.planning import Planning
from cellvpp.grid.equipment import EQUIPMENT_RECORDS
from cellvpp.grid.model import Grid
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.model.physics_digest import compute_physics_digests
from tests.model.test_imported_keys import OTHER_VALUES

GRID = open_grid(GridSpec(homes=40, cells=2, feeders=1)).build(range(1))
GRID = GRID._replace(contracts=GRID.get_contracts())
HARMLESS_FIELDS = {"battery_wh", "is_opted_out", "gateway"}
# A change of the offsets changes the shapes of other arrays.
STRUCTURAL_FIELDS = {"bus_start", "connection_start", "supply_busbar"}
PATHS = [
    (field, name)
    for field in Grid._fields
    if field not in ("ids", "names", "source_voltage_pu")
    for name in getattr(GRID, field)._fields
    if name not in STRUCTURAL_FIELDS
]


def is_changed(grid=GRID, planning=None):
    digests = compute_physics_digests(grid, planning or Planning())
    return digests != compute_physics_digests(GRID, Planning())


@pytest.mark.parametrize(("field", "name"), PATHS)
def test_digest_covers_each_array_of_the_grid(field, name):
    record = getattr(GRID, field)
    values = getattr(record, name)
    if not values.size:
        counts = {"cells": GRID.cell_count, "homes": GRID.home_count}
        buses = (record if field in ("mv", "lv") else GRID.mv).parent
        count = counts.get(EQUIPMENT_RECORDS.get(field, ("", ""))[1], len(buses))
        values = np.zeros([length or count for length in values.shape], values.dtype)
    record = record._replace(**{name: (values == 0).astype(values.dtype)})

    assert is_changed(GRID._replace(**{field: record})) == (name not in HARMLESS_FIELDS)


def test_digest_covers_the_source_voltage_but_not_the_form_of_default_contracts():
    assert is_changed(GRID._replace(source_voltage_pu=GRID.source_voltage_pu + 0.01))
    assert not is_changed(GRID._replace(contracts=None))


@pytest.mark.parametrize("key", OTHER_VALUES)
def test_digest_covers_each_planning_key(key):
    assert is_changed(planning=convert({key: OTHER_VALUES[key]}, Planning)) == (key != "policy")
