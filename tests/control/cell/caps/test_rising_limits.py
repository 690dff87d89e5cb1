"""Caps that homes fetch together with a higher export limit."""

import numpy as np
import pytest

from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.gateway_frames import Envelopes
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.limit_events import OperatorLimitEvent
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from tests.control.estimation.test_estimates import measure_change_mw
from tests.known_issues import mark_known_issue

TARGET_MW = -0.03


@pytest.mark.parametrize(
    "limit_duration_s",
    [None, pytest.param(60, marks=mark_known_issue("caps rest on the previous round's limits"))],
    ids=["steady limits", "rising limits"],
)
def test_caps_make_their_change_under_the_limits_of_their_own_round(limit_duration_s):
    limit = OperatorLimitEvent(
        at_s=0, duration_s=limit_duration_s, name="works", feeders=(0,), export_limit_mw=0.05
    )
    scenario = Scenario(
        duration_s=80,
        grid=GridSpec(homes=60, batteries=0, ev_chargers=60, cells=2, feeders=1),
        field=FieldSettings(polled_fraction=1.0, poll_interval_s=10),
        desk=DeskTable(targets=(Target(0, TARGET_MW),)),
        events=[limit],
    )
    cluster = VirtualRun(VirtualCluster(scenario, physics_step_s=1, shard_count=1)).cluster
    due_s = cluster.fleet.machine.simulations[0].homes.polled._due_s
    cluster.network.add_observer(Envelopes, lambda _: due_s.fill(-np.inf))  # all poll each round
    cluster.run_for(50)
    changes_mw = []
    for _ in range(7):
        cluster.run_for(4)
        changes_mw.append(measure_change_mw(cluster))
    assert changes_mw == pytest.approx(7 * [TARGET_MW], rel=0.02)
