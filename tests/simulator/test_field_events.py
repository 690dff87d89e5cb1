import msgspec
import numpy as np
import pytest

from cellvpp.errors import InputError
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.numerics.arrays import SOLAR
from cellvpp.simulator.field_events import (
    CloudEdge,
    CutCells,
    DerateFeeders,
    FieldEvent,
    check_event,
    compute_rating_factors,
    select_area,
    select_cells,
)

LAYOUT = open_grid(GridSpec(preset="town")).layout


def test_selection_depends_only_on_the_event_and_the_seed():
    cells = select_cells(CutCells(at_s=5, cells=20), LAYOUT, seed=1)

    assert len(set(cells)) == 20
    assert np.array_equal(cells, select_cells(CutCells(at_s=5.0, cells=20), LAYOUT, seed=1))
    assert not np.array_equal(cells, select_cells(CutCells(at_s=5, cells=20), LAYOUT, seed=2))
    assert not np.array_equal(cells, select_cells(CutCells(at_s=6, cells=20), LAYOUT, seed=1))


def test_cloud_covers_the_fewest_whole_cells_that_hold_its_systems():
    cells = select_area(CloudEdge(at_s=0, solar_systems=4000), LAYOUT, seed=1)

    counts = LAYOUT.device_counts[cells, SOLAR]
    assert counts[:-1].sum() < 4000 <= counts.sum()


def test_lowest_of_overlapping_derates_holds():
    events = [
        DerateFeeders(at_s=0, feeders=9, factor=0.75),
        DerateFeeders(at_s=5, duration_s=5, feeders=9, factor=0.5),
    ]

    factors = [set(compute_rating_factors(events, LAYOUT, 1, time_s)) for time_s in (-1, 0, 5, 10)]

    assert factors == [{1}, {0.75}, {0.5}, {0.75}]


def test_count_beyond_the_grid_is_refused():
    check_event(CutCells(at_s=3, cells=150), LAYOUT)
    with pytest.raises(InputError, match=r"cut_cells .* cells = 151, but the grid has only 150"):
        check_event(CutCells(at_s=3, cells=151), LAYOUT)


@pytest.mark.parametrize(
    ("field", "value"), [("loss", 1.5), ("at_s", float("nan")), ("cells", 0), ("lose", 0.1)]
)
def test_invalid_field_is_named(field, value):
    with pytest.raises(msgspec.ValidationError, match=field):
        msgspec.convert({"kind": "field_link", "at_s": 0, field: value}, FieldEvent)
