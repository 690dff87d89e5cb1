import numpy as np
import pytest

from cellvpp.audit.scoring import score_intervals
from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.history import Cause, Column
from cellvpp.simulator.field_events import CutCells
from cellvpp.simulator.limit_events import OperatorLimitEvent
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from tests.simulator.virtual.clusters import CELL_GROUP


def start_run(*events, target_mw=0.0):
    """Return a run whose first period starts after 20 s, and its rows by node and axis."""
    scenario = Scenario(
        grid=GridSpec(homes=300, cells=3, feeders=1),
        start_time="11:59:40",
        duration_s=332,
        desk=DeskTable(targets=(Target(0, target_mw),)),
        events=list(events),
    )
    run, published = VirtualRun(VirtualCluster(scenario, physics_step_s=4)), {}

    def observe_step(address, output):
        for rows in getattr(output, "history", ()):
            published[address, rows.axis] = rows

    run.cluster.run_for(30)
    run.cluster.environment.step_observers.append(observe_step)
    return run, published


def test_every_replica_gets_rows_that_agree_with_true_power():
    run, published = start_run(target_mw=-0.3)
    scores = [score for score in score_intervals(run.play_to_end()) if 20 <= score.at_s < 320]

    assert len(published) == 9
    homes, feeder = published[2, "homes"].values, published[2, "feeders"].values[:, 0]
    assert (homes[Column.OBSERVED_S] == 300).all()
    for column, name in (
        (Column.NET_EXPORT_WH, "true_net_export_mw"),
        (Column.DISPATCHED_WH, "true_mw"),
    ):
        true_wh = sum(getattr(score, name) for score in scores) * 4e6 / 3600
        assert feeder[column] == pytest.approx(true_wh, rel=0.01)
        assert homes[column].sum() == pytest.approx(true_wh, rel=0.01)
    assert feeder[Column.CURTAILED_DISPATCH_WH] > 0 == feeder[Column.CURTAILED_LAPSE_WH]
    assert feeder[Column.VOLTAGE_MAX_MPU] == homes[Column.VOLTAGE_MAX_MPU].max() > 1000
    assert feeder[Column.VOLTAGE_MIN_MPU] == homes[Column.VOLTAGE_MIN_MPU].min() > 1000
    is_curtailed = homes[Column.CURTAILED_NETWORK_WH] > 0
    causes = set(homes[Column.EXPORT_CAUSE, is_curtailed])
    assert causes and causes <= {Cause.CELL_NETWORK, Cause.FEEDER_BUDGET}


def test_unreachable_cell_has_no_rows():
    run, published = start_run(CutCells(at_s=0, cells=1, link="devices"))
    run.play_to_end()
    assert len(published[0, "cells"].ids) == 2
    assert published[0, "feeders"].values[Column.OBSERVED_S] == [200]


def test_lapsed_cell_names_its_cause():
    run, published = start_run(CutCells(at_s=0, cells=1, link="feeder"))
    run.play_to_end()
    cells = published[0, "cells"].values
    is_lapsed = cells[Column.EXPORT_CAUSE] == Cause.LAPSED_LEASE
    assert is_lapsed.sum() == 1
    np.testing.assert_array_equal(cells[Column.CURTAILED_LAPSE_WH] > 0, is_lapsed)


def test_short_lapse_at_the_end_of_a_period_does_not_replace_its_main_cause():
    run, published = start_run(
        OperatorLimitEvent(at_s=0, name="storm", feeders=(0,), export_limit_mw=0),
        CutCells(at_s=240, cells=1, link="feeder"),
    )
    run.play_to_end()
    cells = published[0, "cells"].values
    assert cells[Column.CURTAILED_LAPSE_WH].any()
    assert (cells[Column.EXPORT_CAUSE] == Cause.OPERATOR_LIMIT).all()


def test_period_with_a_failover_shows_the_time_that_it_covers():
    run, published = start_run()
    run.cluster.run_for(90)
    killed = run.cluster.find_head_node(CELL_GROUP)
    run.cluster.kill_node(killed)
    run.cluster.run_for(212)
    assert 195 <= published[(killed + 1) % 3, "feeders"].values[Column.OBSERVED_S, 0] <= 200
