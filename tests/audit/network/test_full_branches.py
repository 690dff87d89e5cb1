"""A branch that load alone overloads: only export elsewhere may raise its current."""

import numpy as np
import pytest

from tests.audit.network.support import NetworkHarness
from tests.envelopes.model_support import build_single_cell


@pytest.mark.parametrize(
    ("device_w", "is_safe"),
    [
        pytest.param([0, 0, 8000], True, id="export-on-another-phase"),
        pytest.param([0, -3000, 0], False, id="import-on-its-phase"),
        pytest.param([0, -3000, 8000], False, id="both"),
        pytest.param([-100, 0, 8000], False, id="import-below-it"),
        pytest.param([11_500, 0, 0], False, id="export-below-it"),
    ],
)
def test_only_export_elsewhere_may_raise_the_current_of_load(device_w, is_safe):
    """The first home's branch is rated 5 kVA. The others share its supply, on phases A and B."""
    impedance_pu = np.multiply.outer([1e-6, 1e-8], np.eye(3) + 1)
    grid = build_single_cell([-1, 0], impedance_pu, [1, 0, 0], [1e9, 5000], [1, 1, 2])
    harness = NetworkHarness(grid)
    harness.load_w[0] = 5500
    assert harness.run_for(50) == []

    harness.device_w[:] = device_w
    details = harness.run_for(60)

    assert ["of its rating" in detail for detail in details] == [True] * (not is_safe)


@pytest.mark.parametrize(("load_w", "is_safe"), [(4900, False), (4960, True)])
def test_export_may_overload_only_a_branch_that_load_alone_fills(load_w, is_safe):
    impedance_pu = np.multiply.outer([1e-6, 1e-8], np.eye(3) + 1)
    grid = build_single_cell([-1, 0], impedance_pu, [1, 0, 0], [1e9, 5000], [1, 1, 2])
    harness = NetworkHarness(grid)
    harness.load_w[0] = load_w
    assert harness.run_for(50) == []

    harness.device_w[2] = 30_000
    details = harness.run_for(1)

    assert harness.steps.peak_loading > 1.003
    assert ["of its rating" in detail for detail in details] == [True] * (not is_safe)
