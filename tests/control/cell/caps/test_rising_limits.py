"""Caps that homes fetch together with a higher export limit."""

import numpy as np
import pytest

from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.gateway_frames import Envelopes
from cellvpp.simulator.field_events import EvSurge
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.limit_events import OperatorLimitEvent
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from tests.control.estimation.test_estimates import measure_change_mw
from tests.known_issues import mark_known_issue

TARGET_MW = -0.03


def measure_changes_mw(charger_count, has_charged_vehicles=False, limit_duration_s=60):
    """Return the true change after each of seven rounds around the end of an operator limit."""
    limit = OperatorLimitEvent(
        at_s=0, duration_s=limit_duration_s, name="works", feeders=(0,), export_limit_mw=0.05
    )
    scenario = Scenario(
        duration_s=80,
        grid=GridSpec(homes=60, batteries=0, ev_chargers=charger_count, cells=2, feeders=1),
        field=FieldSettings(polled_fraction=1.0, poll_interval_s=10),
        desk=DeskTable(targets=(Target(0, TARGET_MW),)),
        events=[limit] + [EvSurge(at_s=0, ev_chargers=60)] * has_charged_vehicles,
    )
    cluster = VirtualRun(VirtualCluster(scenario, physics_step_s=1, shard_count=1)).cluster
    homes = cluster.fleet.machine.simulations[0].homes
    due_s = homes.polled._due_s
    cluster.network.add_observer(Envelopes, lambda _: due_s.fill(-np.inf))  # all poll each round
    cluster.run_for(8)
    if has_charged_vehicles:  # they take only the solar power that a limit would curtail
        homes.equipment._vehicles.required_wh[:] = 0
    cluster.run_for(42)
    changes_mw = []
    for _ in range(7):
        cluster.run_for(4)
        changes_mw.append(measure_change_mw(cluster))
    return changes_mw


@pytest.mark.parametrize("limit_duration_s", [None, 60], ids=["steady limits", "rising limits"])
def test_caps_make_their_change_under_the_limits_of_their_own_round(limit_duration_s):
    changes_mw = measure_changes_mw(charger_count=60, limit_duration_s=limit_duration_s)
    assert changes_mw == pytest.approx(7 * [TARGET_MW], rel=0.01)


@mark_known_issue("a fraction of the old offers is applied to the higher ones", is_strict=False)
def test_caps_keep_their_change_when_offers_rise_between_two_targets():
    """In this grid, a second round precedes the next target."""
    assert measure_changes_mw(charger_count=0) == pytest.approx(7 * [TARGET_MW], rel=0.01)


@mark_known_issue("caps rest on the previous round's surplus charging", is_strict=False)
def test_caps_allow_for_the_surplus_charging_that_their_own_round_ends():
    changes_mw = measure_changes_mw(charger_count=60, has_charged_vehicles=True)
    assert changes_mw == pytest.approx(7 * [TARGET_MW], rel=0.01)
