"""A gateway stops answering while its slow devices are still leaving a large decrease."""

import pytest

from cellvpp.audit.false_report import list_outcomes
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.node_events import KillNode
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.network import GATEWAY
from cellvpp.simulator.virtual.run import VirtualRun

STEP_S = 32
SILENCE_START_S, SILENCE_END_S = STEP_S + 1, STEP_S + 6.5  # the step is acknowledged before it
TOLERANCE_MW = 0.005


@pytest.mark.parametrize(
    ("phase_count", "events"),
    [(1, ()), (3, ()), (3, (KillNode(at_s=STEP_S + 2, node="cell_head", duration_s=9),))],
    ids=["one phase", "three phases", "failover"],
)
def test_range_holds_earlier_setpoints_that_devices_of_a_silent_gateway_still_follow(
    phase_count, events
):
    scenario = Scenario(
        grid=GridSpec(homes=600, cells=3, feeders=1, phases=phase_count),
        duration_s=STEP_S + 16,
        field=FieldSettings("realistic"),
        desk=DeskTable(targets=(Target(0, -1.0), Target(STEP_S, 0.036))),
        events=events,
    )
    run = VirtualRun(cluster := VirtualCluster(scenario, physics_step_s=1))
    cluster.network.drop_rules.append(
        lambda packet: (
            packet.source == GATEWAY
            and SILENCE_START_S < cluster.loop.now_s - cluster.origin_s < SILENCE_END_S
        )
    )

    outcomes = list_outcomes(run.play_to_end())[STEP_S // 4 :]

    assert outcomes[1].report.unavailable_cell_count == 3
    if not events:  # a new head predicts nothing before its first telemetry
        assert outcomes[1].report.expected_mw == pytest.approx(outcomes[1].true_mw, abs=0.05)
    for outcome in outcomes:
        low_mw, high_mw = outcome.report.expected_range_mw
        assert low_mw - TOLERANCE_MW <= outcome.true_mw <= high_mw + TOLERANCE_MW
