import numpy as np
import pytest

from cellvpp.arrays import EXPORT
from cellvpp.control.cell.planning.demand import adopt_material_changes, create_demand


@pytest.mark.parametrize(
    ("home_count", "change_w", "expected"),
    [(100, 50, False), (100, 51, True), (100, -51, True), (1, 1000, False), (1, 1001, True)],
)
def test_cell_adopts_only_a_material_change(home_count, change_w, expected):
    current, new = create_demand(200), create_demand(200)
    current.request_w[:] = new.request_w[:] = 5000
    new.request_w[EXPORT, :home_count] += change_w
    new.request_w[EXPORT, 100:] += 1
    is_changed = np.zeros(2, bool)

    adopt_material_changes(np.int32([0, 100, 200]), new, current, is_changed)

    assert is_changed.tolist() == [expected, False]
    assert (current.request_w - 5000).sum() == expected * home_count * change_w
