"""Capped homes whose solar power was last read at an export limit, which is then lifted."""

import numpy as np
from msgspec.structs import replace

from cellvpp.grid.spec import GridSpec
from cellvpp.numerics.arrays import EXPORT
from cellvpp.protocol.gateway_frames import PREFERRED_LOWER_BOUND, Envelopes, Telemetry
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.limit_events import OperatorLimitEvent
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from tests.control.cell.test_validation import alter_frames
from tests.control.estimation.test_estimates import measure_change_mw
from tests.known_issues import mark_known_issue
from tests.simulator.virtual.clusters import CELL_GROUP

LOWER_BOUND_W = 1000


def report_lower_bounds(frame):
    """Every device of these homes is a solar system."""
    return replace(
        frame,
        preferred_w=frame.preferred_w.clip(max=LOWER_BOUND_W),
        maximum_w=frame.maximum_w.clip(max=LOWER_BOUND_W),
        cap_flags=np.full(len(frame.preferred_w), PREFERRED_LOWER_BOUND, np.uint8),
    )


def run_until_limits_rise():
    """Return the ranges of the reports before and after that round, and the true change."""
    limit = OperatorLimitEvent(
        at_s=0, duration_s=60, name="works", feeders=(0,), export_limit_mw=0.05
    )
    scenario = Scenario(
        duration_s=100,
        grid=GridSpec(homes=60, batteries=0, ev_chargers=0, cells=2, feeders=1),
        field=FieldSettings(polled_fraction=1.0, poll_interval_s=10),
        desk=DeskTable(targets=(Target(0, -1.0),)),
        events=[limit],
    )
    run = VirtualRun(VirtualCluster(scenario, physics_step_s=1, shard_count=1))
    cluster = run.cluster
    alter_frames(cluster, Telemetry, report_lower_bounds)
    due_s = cluster.fleet.machine.simulations[0].homes.polled._due_s
    cluster.network.add_observer(Envelopes, lambda _: due_s.fill(-np.inf))  # all poll each round
    cluster.run_for(50)
    limited_mw = measure_change_mw(cluster)
    limited_report = run.desk.records[-1].report
    assert limited_mw - 0.01 < limited_report.expected_range_mw[0] <= limited_mw

    ledger = cluster.list_heads(CELL_GROUP)[-1].envelopes.issuer.ledger
    for _ in range(200):
        if ledger.limits[EXPORT].sum() > 2 * limit.export_limit_mw * 1e6:
            break
        cluster.run_for(0.1)
    earlier_report = run.desk.records[-1].report
    cluster.run_for(3.9)  # until after the next report, but before the next telemetry
    true_mw = measure_change_mw(cluster)
    assert true_mw < limited_mw - 0.05
    return earlier_report.expected_range_mw, run.desk.records[-1].report.expected_range_mw, true_mw


def test_range_covers_a_lower_bound_under_a_higher_limit_that_homes_are_due_to_fetch():
    _, (low_mw, high_mw), true_mw = run_until_limits_rise()
    assert low_mw <= true_mw <= high_mw


@mark_known_issue("a report does not foresee the limits of the next round")
def test_range_covers_a_higher_limit_that_is_sent_within_its_interval():
    (low_mw, high_mw), _, true_mw = run_until_limits_rise()
    assert low_mw <= true_mw <= high_mw
