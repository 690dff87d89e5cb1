"""One home's large power, beside the voltages of its cell."""

import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.offline import estimate_state
from cellvpp.envelopes.safety.estimation import Readings
from cellvpp.envelopes.safety.residuals import gather_voltages
from cellvpp.envelopes.safety.tier_flows import solve_tiers
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.safety.unconfirmed import UnconfirmedReadings
from cellvpp.numerics.arrays import IMPORT
from tests.envelopes.model_support import build_single_cell

LARGE_W = 40_000
NO_GAP_PU = np.zeros((2, 4), np.float32)


@pytest.fixture
def tiers():
    return Tiers(build_single_cell([-1], [1e-6], [0] * 4), Planning())


def create_readings(tiers, read_w, true_w=None, offset_pu=0.0):
    """Home 0 reads `read_w`. The voltages are those of `true_w`, or else unknown."""
    readings = Readings.from_load(tiers, np.int32([read_w, 0, 0, 0]))
    if true_w is None:
        return readings
    true_va = Readings.from_load(tiers, np.int32([true_w, 0, 0, 0])).uncontrolled_va
    voltage_pu = gather_voltages(tiers.cells.trees, solve_tiers(tiers, true_va, 0.0).voltage_pu)
    return readings._replace(voltage_pu=voltage_pu + np.float32(offset_pu))


def test_second_homes_voltage_confirms_a_load_at_once(tiers):
    readings = UnconfirmedReadings(tiers).remove_powers(create_readings(tiers, LARGE_W, LARGE_W))

    assert readings.load_w[0] == LARGE_W


@pytest.mark.parametrize(("step_w", "expected"), [(1, [False, False, True]), (0, [False] * 3)])
def test_two_new_samples_confirm_a_load_and_repeated_ones_do_not(tiers, step_w, expected):
    screen = UnconfirmedReadings(tiers)
    samples = (create_readings(tiers, LARGE_W + step_w * index) for index in range(3))

    assert [screen.remove_powers(each).has_load[0] for each in samples] == expected


def test_unconfirmed_load_restricts_only_the_checked_state(tiers):
    screen = UnconfirmedReadings(tiers)
    state = estimate_state(tiers, screen.remove_powers(create_readings(tiers, LARGE_W)))

    checked = screen.restrict_state(state, NO_GAP_PU)

    assert state.cells.flow_w[0, 0, IMPORT] < LARGE_W / 4
    assert checked.cells.flow_w[0, 0, IMPORT] > LARGE_W
    assert (state.cells.voltage_room_pu - checked.cells.voltage_room_pu)[0, 0, IMPORT] > 0.035


def test_changing_load_that_working_meters_contradict_is_ignored(tiers):
    screen = UnconfirmedReadings(tiers)
    for index in range(5):
        sample = create_readings(tiers, LARGE_W + index, 0, offset_pu=0.001 * (index % 2))
        readings = screen.remove_powers(sample)

    assert not readings.has_load[0]
    assert screen.restrict_state(estimate_state(tiers, readings), NO_GAP_PU) is None
