"""Settlement and the audit against an undispatched twin. `checks.twin` has the long cases."""

import pytest
from msgspec.structs import replace

from cellvpp.simulator.targets import DeskTable, Target
from checks.twin.cases import create_scenario
from checks.twin.comparison import LEAD_S, ROW_S, Case, compare_with_twin
from tests.known_issues import mark_known_issue

HOME_COUNT = 900


def create_case(change_w, charge, model="ideal", row_count=1, start="12:00"):
    desk = DeskTable(targets=(Target(LEAD_S, change_w * HOME_COUNT / 1e6),))
    field = {"battery_state_of_charge": charge, "model": model}
    return Case(create_scenario(HOME_COUNT, row_count * ROW_S, desk, start, **field))


def test_idle_plant_with_ordinary_offline_homes_settles_nothing():
    result = compare_with_twin(create_case(0, 0.3, "realistic")._replace(is_idle=True))
    assert result.list_failures() == []


def test_target_of_zero_leaves_the_net_export_of_a_plant_with_ordinary_offline_homes():
    """The two runs' envelopes differ in the first row, and by about the tolerance at noon."""
    case = create_case(0, 0.3, "realistic", row_count=4, start="15:30")
    result = compare_with_twin(case._replace(first_row=1))
    assert result.list_failures() == []
    assert abs(result.twin_w.mean()) <= 2 * HOME_COUNT


@pytest.mark.parametrize("change_w", [170, -300])
def test_half_full_batteries_deliver_what_is_settled(change_w):
    result = compare_with_twin(create_case(change_w, 0.5))
    assert result.list_failures() == []
    assert result.twin_w == pytest.approx(change_w * HOME_COUNT, rel=0.03)


def test_full_batteries_deliver_the_increase_that_is_settled():
    result = compare_with_twin(create_case(170, 1.0, row_count=3))
    assert result.list_failures() == []
    assert result.twin_w.mean() == pytest.approx(170 * HOME_COUNT, rel=0.03)


@mark_known_issue("a paused vehicle's later charging counts as its baseline")
def test_paused_chargers_deliver_the_increase_that_is_settled():
    desk = DeskTable(targets=(Target(LEAD_S, 0.1),))
    scenario = create_scenario(300, 4 * ROW_S, desk, "19:30")
    scenario = replace(scenario, grid=replace(scenario.grid, batteries=0, ev_chargers=150))
    assert compare_with_twin(Case(scenario, first_row=3)).list_failures() == []
