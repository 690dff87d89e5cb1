"""Blocks that need polled homes, judged by true power with every promise checked."""

from typing import NamedTuple

import numpy as np

from cellvpp.audit.run import audit_run
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, ScenarioBlock
from cellvpp.simulator.virtual.checkers.promises import watch_promises
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun

POLL_INTERVAL_S = 32
START_S = 60
NET_EXPORT_MW = -0.3
BLOCK = ScenarioBlock(START_S, net_export_mw=NET_EXPORT_MW)


class Outcomes(NamedTuple):
    """Arrays by interval."""

    times_s: np.ndarray  # of the posts
    change_mw: np.ndarray
    net_export_mw: np.ndarray
    reports: list

    def select_period(self, from_s, until_s=np.inf):
        indices = np.flatnonzero((from_s <= self.times_s) & (self.times_s < until_s))
        assert len(indices)
        return Outcomes(*(each[indices] for each in self[:3]), [self.reports[i] for i in indices])

    def list_field(self, name):
        return np.array([getattr(report, name) for report in self.reports])

    def list_uncovered_times_s(self):
        low_mw, high_mw = self.list_field("expected_range_mw").T
        is_covered = (low_mw - 1e-3 <= self.change_mw) & (self.change_mw <= high_mw + 1e-3)
        return self.times_s[~is_covered].tolist()


def start_run(blocks, duration_s, *events, targets=(), **field):
    field = {"polled_fraction": 0.7, "poll_interval_s": POLL_INTERVAL_S} | field
    scenario = Scenario(
        duration_s=duration_s,
        grid=GridSpec(homes=600, ev_chargers=200, cells=3, feeders=1),
        field=FieldSettings(**field),
        desk=DeskTable(blocks=tuple(blocks), targets=targets),
        events=events,
    )
    cluster = VirtualCluster(scenario, physics_step_s=1, shard_count=1)
    checker, run = watch_promises(cluster), VirtualRun(cluster)
    run.desk.observers.append(checker.check_report)
    return run


def finish_run(run):
    records = run.play_to_end()
    result = audit_run(records)
    assert result.findings == []
    pairs = [(post, result.scores[post.index]) for post, _ in records.list_received_reports()]
    return Outcomes(
        np.array([4 * post.index for post, _ in pairs]),
        np.array([score.true_mw for _, score in pairs]),
        np.array([score.true_net_export_mw for _, score in pairs]),
        [post.report for post, _ in pairs],
    )


def get_homes(run):
    return run.cluster.fleet.machine.simulations[0].homes
