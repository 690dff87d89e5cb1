"""One change of one home's load is no excuse, because leases must have reserved it."""

import pytest

from tests.audit.network.support import NetworkHarness, build_street, compute_export_w


def start_harness(voltage_pu, load_w, **planning):
    """The first home's devices hold the street at `voltage_pu`, beside `load_w` at the others."""
    harness = NetworkHarness(build_street(3), **planning)
    harness.load_w[1:] = load_w
    harness.device_w[0] = compute_export_w(voltage_pu) + sum(load_w)
    assert harness.run_for(50) == []
    return harness


@pytest.mark.parametrize(
    ("voltage_pu", "before_w", "after_w", "is_safe"),
    [
        pytest.param(1.095, (7000, 0), (0, 0), False, id="one load ends"),
        pytest.param(1.083, (7000, 0), (0, 0), True, id="within the allowance"),
        pytest.param(1.08, (7000, 7000), (0, 0), True, id="two loads end"),
        pytest.param(1.065, (20_000, 0), (0, 0), True, id="more than load_step_kw ends"),
        pytest.param(1.08, (20_000, 0), (0, 0), False, id="load_step_kw would be enough"),
        pytest.param(0.95, (0, 0), (7000, 0), False, id="an appliance starts"),
        pytest.param(0.97, (0, 0), (12_000, 0), True, id="more than an appliance starts"),
    ],
)
def test_leases_must_leave_room_for_one_change_of_load(voltage_pu, before_w, after_w, is_safe):
    harness = start_harness(voltage_pu, before_w)
    harness.load_w[1:] = after_w

    details = harness.run_for(5)

    assert [each.endswith("within the reserve") for each in details] == [True] * (not is_safe)
    assert len(harness.list_excursions()) == 1


def test_power_inside_the_defaults_needs_no_reserve():
    harness = start_harness(1.095, (7000, 0))
    harness.state.default_w[0] = harness.device_w
    harness.load_w[1] = 0

    assert harness.run_for(5) == []


def test_power_that_no_round_can_have_expected_needs_only_the_emergency_band():
    harness = start_harness(1.07, (7000, 0))
    harness.device_w[0] += 9000
    harness.run_for(2)
    harness.load_w[1] = 0

    assert harness.run_for(5) == []
    assert len(harness.list_excursions()) == 1


def test_minimum_headroom_of_1_keeps_no_reserve():
    harness = start_harness(1.095, (7000, 0), minimum_headroom_fraction=1)
    harness.load_w[1] = 0

    assert harness.run_for(5) == []
