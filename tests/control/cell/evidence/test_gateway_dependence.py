"""A silent gateway may be dead, and the batteries that depend on it idle, or only cut off."""

import pytest

from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.gateway_frames import GATEWAY_DEPENDENCE, Telemetry
from cellvpp.simulator.field_events import CutCells
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from tests.acceptance.comparison import play_history

CUT_S = 20.5


@pytest.mark.parametrize("is_dependent", [True, False])
def test_range_holds_idle_batteries_only_if_they_depend_on_their_gateway(is_dependent):
    idle_changes_mw = []

    def mark_homes(packet):
        if isinstance(frame := packet.message, Telemetry) and frame.capabilities is not None:
            frame.capabilities[:] |= GATEWAY_DEPENDENCE * is_dependent
            if frame.status.all():
                idle_changes_mw.append(-(frame.net_export_w + frame.load_w).clip(0).sum() / 1e6)

    scenario = Scenario(
        grid=GridSpec(homes=300, cells=3, feeders=3),
        start_time="21:00:00",
        duration_s=80,
        desk=DeskTable(targets=(Target(0, 0),)),
        events=(CutCells(at_s=CUT_S, cells=3),),
    )
    history = play_history(scenario, lambda cluster: cluster.network.drop_rules.append(mark_homes))
    low_mw, high_mw = history.get_reported("expected_range_mw")[7:].T
    true_mw = history.series["true_mw"][7:]
    assert idle_changes_mw[-1] < -0.01
    assert (low_mw <= 0.98 * idle_changes_mw[-1]).all() == is_dependent
    assert ((low_mw - 1e-3 <= true_mw) & (true_mw <= high_mw + 1e-3)).all()
