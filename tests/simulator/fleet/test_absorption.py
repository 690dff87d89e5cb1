import numpy as np
import pytest

from cellvpp.audit.true_state import ControllerState, HomePowers
from cellvpp.grid.model import Homes
from cellvpp.numerics.arrays import EXPORT, SOLAR
from cellvpp.simulator.fleet.absorption import Absorption


@pytest.mark.parametrize(("available_w", "consumed_w"), [(5000, 0), (5000, 2000), (4000, 3000)])
def test_export_cap_fills_the_inverter(available_w, consumed_w):
    powers = HomePowers(np.int32([consumed_w]), *np.zeros((5, 3, 1), np.int16))
    powers.maximum_w[SOLAR] = available_w
    limits_w = np.full((4, 2, 1), 10_000, np.int32)
    state = ControllerState(np.array([True]), *limits_w, np.zeros((3, 1), np.int32))
    absorption = Absorption(state)
    absorption.var_per_kw[:] = 600

    absorption.update_export_caps(Homes(*np.int32([[5000], [0], [0], [0]])), powers)

    (cap_w,) = state.applied_w[EXPORT]
    apparent_va = np.hypot(min(cap_w + consumed_w, available_w), 0.6 * cap_w)
    assert apparent_va == pytest.approx(5000, abs=2)
