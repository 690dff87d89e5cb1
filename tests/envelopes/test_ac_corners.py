"""The reference check must not let one excused violation hide another."""

from types import SimpleNamespace

import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from checks.reference.ac_corners import compute_excess, subtract_load_only_excess
from checks.reference.ac_solvers import Solution


@pytest.mark.parametrize(
    ("voltage_pu", "loading", "expected"),
    [(0.90, [1.5, 0.5], 0), (1.12, [1.5, 0.5], 0.02), (0.90, [1.5, 1.3], 0.3)],
)
def test_load_alone_excuses_only_its_own_violations(voltage_pu, loading, expected):
    planning, solver = Planning(), SimpleNamespace(file_load_va=[0], is_balanced=False)
    load_only = compute_excess(Solution(np.array([230 * 0.90]), np.array([1.5, 0.5])), planning)
    excess = compute_excess(Solution(np.array([230 * voltage_pu]), np.array(loading)), planning)

    remaining = subtract_load_only_excess(solver, planning, excess, load_only, 0)

    assert remaining.max() == pytest.approx(expected, abs=1e-5)
