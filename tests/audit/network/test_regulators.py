"""A tap that devices have moved is their effect, and one that load has moved is not."""

import numpy as np
import pytest

from cellvpp.audit.network.feeder import Feeder
from cellvpp.audit.power_flow import Injections
from tests.audit.network.support import NetworkHarness, build_regulated_street

LINE_PU = 2e-6  # of resistance above the regulator, so 10 kW move it by 0.02 pu


def build_regulated_line():
    """The source is at 1.05 pu, and the band is 1.04 to 1.06. The street has no impedance."""
    grid = build_regulated_street(1.06)
    regulators = grid.regulators._replace(delay_s=np.float32([15]), step_delay_s=np.float32([2]))
    return grid._replace(
        mv=grid.mv._replace(resistance_pu=np.full_like(grid.mv.resistance_pu, LINE_PU)),
        lv=grid.lv._replace(resistance_pu=0 * grid.lv.resistance_pu),
        homes=grid.homes._replace(battery_w=np.int32([100_000])),
        regulators=regulators,
    )


def start_harness():
    harness = NetworkHarness(build_regulated_line(), moves_taps=True, minimum_headroom_fraction=1)
    assert harness.run_for(50) == []
    return harness


@pytest.mark.parametrize(("import_w", "is_safe"), [(25_000, True), (32_000, False)])
def test_end_of_import_that_has_raised_the_tap_is_no_change_of_load(import_w, is_safe):
    harness = start_harness()
    harness.device_w[:] = -import_w
    assert harness.run_for(40) == []
    harness.device_w[:] = 0

    details = harness.run_for(1)

    assert (details == []) == is_safe
    assert all("(load alone: 1.05" in detail for detail in details)


def test_end_of_load_that_has_raised_the_tap_is_excused():
    harness = start_harness()
    harness.load_w[:] = 32_000
    harness.run_for(40)
    harness.load_w[:] = 0

    assert harness.run_for(60) == []
    (event,) = harness.list_excursions()
    assert event.load_alone_pu == event.voltage_pu > 1.10


@pytest.mark.parametrize(("import_w", "is_safe"), [(25_000, True), (32_000, False)])
def test_box_must_hold_at_the_tap_that_its_opposite_corner_leads_to(import_w, is_safe):
    details = start_harness().issue_limits(0, import_w)

    assert [each.endswith("before a tap moves") for each in details] == [True] * (not is_safe)


@pytest.mark.parametrize(("true_tap", "expected_tap"), [(0, 0), (1, 1), (5, 1), (-5, -1)])
def test_load_alone_takes_the_nearest_tap_inside_its_band(true_tap, expected_tap):
    feeder, power = Feeder(build_regulated_line(), 0, has_ratings=False), np.zeros(1, np.float32)
    load_alone = Injections(power, power, np.float32([1.05]), (0.0, 0.0), taps=np.zeros((3, 1)))

    result = feeder.measure_load_alone(
        load_alone, load_alone._replace(taps=np.full((3, 1), true_tap * 1.0))
    )

    assert (result.injections.taps == expected_tap).all()
