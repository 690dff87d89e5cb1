"""Import on a trunk lowers the voltage of a spur, and so raises the current of its export."""

import numpy as np
import pytest

from tests.audit.network.support import NetworkHarness
from tests.envelopes.model_support import build_single_cell


@pytest.mark.parametrize("phase_count", [1, 3])
@pytest.mark.parametrize(("import_w", "is_safe"), [(0, True), (2000, True), (20_000, False)])
def test_box_includes_a_spur_that_exports_while_its_trunk_imports(phase_count, import_w, is_safe):
    """The first home is on the spur. Four other spurs have more room."""
    impedance_pu = np.multiply.outer([2e-6, *[1e-8] * 5], np.eye(phase_count))
    ratings_va = [1e9, 4950, *[8000] * 4]
    grid = build_single_cell([-1, *[0] * 5], impedance_pu, [1, 2, 3, 4, 5, 0], ratings_va, [1] * 6)
    homes = grid.homes._replace(battery_w=np.full(6, 20_000, np.int32))
    harness = NetworkHarness(grid._replace(homes=homes, source_voltage_pu=np.float32([1.01])))
    harness.run_for(1)

    details = harness.issue_limits([5000, 1000, 1000, 1000, 1000, 0], [*[0] * 5, import_w])

    assert ["branch 1 of cell 0" in detail for detail in details] == [True] * (not is_safe)
