"""History's change of a plant whose only events are its ordinary offline homes."""

from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from checks.harness.history import VirtualHistory

HOME_COUNT, DURATION_S = 600, 1240


def test_usual_lapses_are_in_neither_the_backfill_nor_the_estimate_of_the_change(tmp_path):
    scenario = Scenario(
        grid=GridSpec(homes=HOME_COUNT, cells=4, feeders=1),
        start_time="11:59:40",
        field=FieldSettings(model="realistic"),
    )
    cluster = VirtualCluster(scenario, physics_step_s=2)
    cluster.wait_until_ready()
    cluster.start_scenario()
    history = VirtualHistory(cluster, tmp_path)
    cluster.run_for(DURATION_S)

    rows, tolerance_wh = history.read_rows("feeders"), 0.5 * HOME_COUNT * DURATION_S / 3600
    assert abs(rows["backfill_net_export_wh"].sum()) > 4 * tolerance_wh
    for column in "dispatched_wh", "backfill_dispatched_wh", "offline_dispatched_wh":
        assert abs(rows[column].sum()) < tolerance_wh, column
