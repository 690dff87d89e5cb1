import numpy as np
import pytest

from cellvpp.simulator.fleet.inverter_capacity import InverterState


@pytest.mark.parametrize(("available_w", "consumed_w"), [(5000, 0), (5000, 2000), (4000, 3000)])
def test_export_cap_fills_the_inverter(available_w, consumed_w):
    inverter = InverterState(*np.float32([[5000], [available_w], [consumed_w]]))
    (cap_w,) = inverter.compute_export_cap_w(600)
    apparent_va = np.hypot(min(cap_w + consumed_w, available_w), 0.6 * cap_w)
    assert apparent_va == pytest.approx(5000, abs=2)
