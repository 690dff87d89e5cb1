import numpy as np
import pytest

from cellvpp.control.dispatcher.cap_planner import CapPlanner
from cellvpp.leases.terms import LeaseClass
from cellvpp.market.offers import create_offers
from cellvpp.protocol.timing import Timing


@pytest.mark.parametrize(
    ("target_w", "expected_fraction"),
    [
        pytest.param(-100, 0, id="batteries come first"),
        pytest.param(-450, 0, id="direct solar comes next"),
        pytest.param(-750, -0.5, id="beyond the direct homes"),
        pytest.param(5000, 41, id="infeasible"),
    ],
)
def test_cap_fraction(target_w, expected_fraction):
    available_w = np.array([[900, 100, 0], [100, 0, 400]])
    totals = create_offers(1)._replace(available_w=available_w, polled_w=np.array([100, 600]))
    fraction = CapPlanner(Timing(polled=LeaseClass())).plan_fraction(target_w, totals)
    assert fraction == pytest.approx(expected_fraction)
