"""History's energies while a new cell head waits up to 60 s for its first target."""

import polars as pl
import pytest

from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.node_events import KillNode
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from checks.harness.history import VirtualHistory


def record_feeder_row(directory, targets, kill_times_s, **field):
    """Return the row of the period from 20 s to 320 s."""
    scenario = Scenario(
        grid=GridSpec(homes=300, cells=3, feeders=1),
        start_time="11:59:40",
        duration_s=360,
        desk=DeskTable(interval_s=60, targets=targets),
        timing=Timing(dispatch_interval_s=60, target_validity_s=180),
        events=[KillNode(at_s=at_s, node="cell_head", duration_s=5) for at_s in kill_times_s],
        field=FieldSettings(**field),
    )
    cluster = VirtualCluster(scenario)
    run, history = VirtualRun(cluster), VirtualHistory(cluster, directory)
    run.play_to_end()
    return history.read_rows("feeders").filter(pl.col("start").dt.minute() == 0).row(named=True)


STEADY = (Target(0, -0.3),)
CHANGING = (Target(0, -0.4), Target(120, -0.1), Target(240, 0.0))


@pytest.mark.parametrize(
    ("targets", "kill_times_s", "field"),
    [
        pytest.param(STEADY, (67, 123, 183), {}, id="steady"),
        pytest.param(STEADY, (67, 187), {"model": "realistic"}, id="realistic"),
        pytest.param(STEADY, (67, 187), {"polled_fraction": 0.7}, id="polled"),
        pytest.param(CHANGING, (67, 187), {}, id="changing"),
        pytest.param(CHANGING, (123,), {}, id="just after a change"),
    ],
)
def test_failovers_lose_no_energy_of_a_long_dispatch(tmp_path, targets, kill_times_s, field):
    expected = record_feeder_row(tmp_path / "undisturbed", targets, (), **field)
    feeder = record_feeder_row(tmp_path / "failovers", targets, kill_times_s, **field)
    for column in "dispatched_wh", "curtailed_dispatch_wh":
        assert feeder[column] == pytest.approx(expected[column], rel=0.02)
