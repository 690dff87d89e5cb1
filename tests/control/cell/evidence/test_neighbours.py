import numpy as np
import pytest

from cellvpp.control.cell.evidence.neighbours import NeighbourMean


@pytest.mark.parametrize("outage_round_count", [0, 3])
def test_unreachable_cell_follows_its_neighbours_across_a_total_outage(outage_round_count):
    mean = NeighbourMean(2)
    mean.update_values(np.array([8, 9]), np.array([10, 10]))
    for _ in range(outage_round_count):
        mean.update_values(np.array([0, 0]), np.array([0, 0]))
    mean.update_values(np.array([2, 0]), np.array([10, 0]))
    assert mean.values == pytest.approx([0.2, 0.3])
