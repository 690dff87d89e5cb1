"""Each resource's final values and settlement through changes, against its homes' true power."""

import dataclasses
import itertools
import random
from datetime import UTC, datetime, timedelta

import numpy as np
import polars as pl
import pytest
from msgspec.structs import replace

from cellvpp.audit.tracking import TrackingMeter
from cellvpp.grid.spec import GridSpec
from cellvpp.model.compiler import load_whole_grid
from cellvpp.model.tables.tabulation import tabulate_grid
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.requests import ListIntervals, ListReports
from cellvpp.protocol.settlement import SettlementPage
from cellvpp.protocol.views import Report, ReportPage
from tests.control.dispatcher.resources import support
from tests.control.dispatcher.schedule.support import skew_wall_clocks
from tests.control.model_change.support import (
    apply_change,
    compile_change,
    compile_tables,
    start_change,
    wait_for_stage,
)

GRID = GridSpec(homes=600, cells=12, feeders=6)


class AccountRun:
    """Starts with a settlement period, and integrates the true change of each resource."""

    def __init__(self, step_s=0.25, **resources):
        cluster = support.start_cluster(grid=GRID, start_time="11:59:30", is_watched=False)
        for name, feeders in resources.items():
            support.set_resource(cluster, name, *feeders)
        self.cluster, self.true_wh, self.feeders = cluster, {}, resources
        self._step_s, self._samples = step_s, {}
        self.start = datetime(2000, 1, 1, 12, tzinfo=UTC)
        self.run_until(0)
        cluster.loop.call_later(step_s / 2, self._take_sample)

    @property
    def time_s(self):
        return (self.cluster.read_wall_clock() - self.start).total_seconds()

    def run_until(self, time_s):
        self.cluster.run_for(max(time_s - self.time_s, 0))

    def set_feeders(self, name, *feeders):
        """Delete the resource if `feeders` is empty."""
        if feeders:
            assert support.set_resource(self.cluster, name, *feeders).feeders == sorted(feeders)
        else:
            support.delete_resource(self.cluster, name)
        self.feeders[name] = feeders

    def kill_dispatcher_head(self):
        node_id = self.cluster.find_head_node(DISPATCHER_GROUP)
        self.cluster.kill_node(node_id)
        self.cluster.loop.call_later(5, self.cluster.nodes[node_id].start)

    def get_row(self, name, period=0):
        since = self.start + timedelta(seconds=300 * period)
        query = ListIntervals(name, since, since + timedelta(seconds=1))
        return self.cluster.send_request(query, SettlementPage).intervals[0]

    def list_reports(self, name):
        reports, cursor = [], None
        while not reports or cursor:
            page = self.cluster.send_request(ListReports(1000, cursor, resource=name), ReportPage)
            reports, cursor = reports + page.dispatches, page.next_cursor
            if not page.dispatches:
                break
        return reports

    def compute_true_means_mw(self, name, reports):
        """Average from each report's `issued_at` until 4 s later or the next report."""
        starts_s = np.array([(each.issued_at - self.start).total_seconds() for each in reports])
        ends_s = np.minimum(starts_s + 4, [*starts_s[1:], np.inf])
        times_s, energies_wh = np.array(self._samples[name]).T
        edges_s = times_s + np.array([[-0.5], [0.5]]) * self._step_s
        overlaps_s = np.diff(edges_s.clip(starts_s[:, None, None], ends_s[:, None, None]), axis=1)
        return overlaps_s[:, 0] @ energies_wh * 3600 / self._step_s / (ends_s - starts_s) / 1e6

    def check_rows(self, tolerance_wh):
        """Run until the period is settled, and return the rows by resource."""
        self.run_until(350)
        rows = {name: self.get_row(name) for name in ("default", *self.feeders)}
        for name, row in rows.items():
            reports, true_wh = self.list_reports(name), self.true_wh.get(name, 0)
            assert (name, row.status, row.report_count) == (name, "final", len(reports))
            assert 1e6 * row.final_mwh == pytest.approx(true_wh, abs=tolerance_wh), name
            assert row.final_low_mwh <= true_wh / 1e6 <= row.final_high_mwh
            assert not [each for each in reports if None in (each.final_mw, each.metered_mw)]
        total_wh = 1e6 * sum(row.final_mwh for row in rows.values())
        assert total_wh == pytest.approx(sum(self.true_wh.values()), abs=tolerance_wh)
        return rows

    def _take_sample(self):
        names = {each: name for name, feeders in self.feeders.items() for each in feeders}
        for simulation in self.cluster.fleet.machine.simulations.values():
            homes, grid = simulation.homes, simulation.grid
            homes.actuate_devices()
            counts = np.diff(grid.lv.connection_start[grid.mv.connection_start])
            owners = np.array([names.get(each, "default") for each in simulation.shard.feeders])
            meter = TrackingMeter(
                homes.equipment.powers, homes.leases.state, homes.polled.is_polled
            )
            for name in set(owners.tolist()):
                meter.set_cut_off_homes((owners != name).repeat(counts))
                energy_wh = meter.measure_interval().reachable_w * self._step_s / 3600
                self.true_wh[name] = self.true_wh.get(name, 0) + energy_wh
                self._samples.setdefault(name, []).append((self.time_s, energy_wh))
        if self.time_s + self._step_s < 300:
            self.cluster.loop.call_later(self._step_s, self._take_sample)


@pytest.mark.parametrize("name", ["north", "default"])
def test_resource_that_loses_its_last_feeder_finishes_its_reports_and_rows(name):
    run = AccountRun(north=[0, 2])
    run.run_until(200)
    support.hold_targets(run.cluster, 10, **{name: -0.1})
    support.post_targets(run.cluster, **{name: -0.1})
    run.set_feeders(*(["north"] if name == "north" else ["south", 1, 3, 4, 5]))

    row = run.check_rows(tolerance_wh=10)[name]

    assert row.final_mwh < -0.001 and row.is_score_final
    run.run_until(610)
    assert run.get_row(name, period=1).status == "missing"


def test_idle_resource_gets_no_energy_from_before_it_had_its_feeders():
    run = AccountRun()
    run.run_until(200)
    support.hold_targets(run.cluster, 12, default=-0.2)
    support.hold_targets(run.cluster, 1, default=0)
    run.set_feeders("north", 0, 2)

    rows = run.check_rows(tolerance_wh=10)

    assert rows["north"].final_mwh == 0 and rows["default"].final_mwh < -0.002
    capacity = run.cluster.list_heads(DISPATCHER_GROUP)[-1].resources.dispatchers["north"].market
    north_mwh = capacity.estimate_baseline_w() * (300 - 252) / 3.6e9
    assert rows["north"].baseline_mwh == pytest.approx(north_mwh, rel=0.1)


@pytest.mark.parametrize("moved_cells", [2, 6])
def test_moved_cells_are_settled_in_the_resource_that_had_them(moved_cells):
    run = AccountRun(north=[0, 3])
    run.run_until(100)
    support.hold_targets(run.cluster, 12, north=-0.1)
    apply_change(run.cluster, moved_cells=moved_cells)
    support.hold_targets(run.cluster, 5, north=-0.1)
    run.check_rows(tolerance_wh=25)


def swap_homes(run, **changes_mw):
    """Swap 15 homes of feeder 0 with 15 of feeder 3, between 12 targets and 6 more."""
    grid = load_whole_grid(run.cluster.topology.index, run.cluster.settings.store)
    homes = tabulate_grid(grid).homes
    swapped = pl.concat(homes.filter(cell=cell).tail(15) for cell in ("cell-0", "cell-7"))
    columns = [
        pl.col("name").replace_strict(swapped["name"], swapped[key].reverse(), default=pl.col(key))
        for key in ("cell", "bus")
    ]
    columns = [each.alias(key) for each, key in zip(columns, ("cell", "bus"), strict=True)]
    start_change(
        run.cluster,
        index := compile_tables(run.cluster, homes=columns),
        activation="on_confirmation",
    )
    wait_for_stage(run.cluster, "prepared")
    support.hold_targets(run.cluster, 12, **changes_mw)
    start_change(run.cluster, index, activation="at_once")
    wait_for_stage(run.cluster, "active")
    support.hold_targets(run.cluster, 6, **changes_mw)


@pytest.mark.parametrize("feeders", [[0], [0, 1]])
def test_homes_that_two_resources_swap_are_settled_in_the_one_that_had_them(feeders):
    """Neither resource's number of homes changes."""
    run = AccountRun(north=feeders)
    swap_homes(run, north=-0.1)

    run.check_rows(tolerance_wh=15)

    ranges_mw = [each.final_range_mw for each in run.list_reports("north")[1:12]]
    assert all(low_mw < -0.1 < high_mw for low_mw, high_mw in ranges_mw)


@pytest.mark.parametrize("feeders", [[0], [0, 1]])
@pytest.mark.parametrize("default_mw", [0, -0.5])
def test_final_ranges_hold_the_true_power_while_two_resources_swap_homes(feeders, default_mw):
    run = AccountRun(step_s=0.05, north=feeders)
    swap_homes(run, north=-0.1, default=default_mw)
    run.cluster.run_for(20)

    for name in "north", "default":
        reports = run.list_reports(name)
        true_mw = run.compute_true_means_mw(name, reports)
        low_mw, high_mw = np.array([each.final_range_mw for each in reports]).T
        assert len(reports) == 18
        assert np.flatnonzero((true_mw < low_mw) | (true_mw > high_mw)).tolist() == [], name


@pytest.mark.parametrize("seed", range(6))
def test_energies_of_the_resources_sum_to_that_of_the_plant(seed):
    rng, run = random.Random(seed), AccountRun()
    while run.time_s < 270:
        feeders = support.list_feeders(run.cluster)
        changes_mw = {name: len(ids) * rng.uniform(-0.04, 0.01) for name, ids in feeders.items()}
        changes_mw = {name: mw for name, mw in changes_mw.items() if mw and rng.random() < 0.7}
        support.hold_targets(run.cluster, rng.randint(1, 3), **changes_mw)
        run.cluster.run_for(rng.uniform(0, 3))
        name, draw = rng.choice(["north", "south", "east"]), rng.random()
        free_ids = feeders["default"] + feeders.get(name, [])
        if draw < 0.06:
            apply_change(run.cluster, moved_cells=2)
        elif draw < 0.3 and name in feeders:
            run.set_feeders(name)
        elif free_ids:
            run.set_feeders(name, *rng.sample(free_ids, rng.randint(1, len(free_ids))))
        if rng.random() < 0.1:
            run.kill_dispatcher_head()
            run.cluster.run_for(6)

    run.check_rows(tolerance_wh=30)

    assert sum(run.true_wh.values()) < -2000


def test_burst_of_changes_gives_a_cell_head_a_bounded_number_of_series(monkeypatch):
    monkeypatch.setattr("cellvpp.control.dispatcher.accounts._MAX_SET_COUNT", 4)
    run = AccountRun()
    run.run_until(250)
    for feeders in itertools.combinations(range(2, 6), 2):
        run.set_feeders("north", *feeders)
    support.hold_targets(run.cluster, 3, north=-0.05)
    head = run.cluster.list_heads(run.cluster.topology.shards[1].cell_group)[-1]
    assert len(head._changes._selections) == 4

    run.run_until(350)
    assert run.get_row("north").measured_mwh < -0.05 * 10 / 3600
    assert len(head._changes._selections) == 2


def test_inherited_interval_keeps_its_length_after_a_change_of_the_dispatch_interval():
    run = AccountRun()
    index = compile_change(run.cluster, timing={"dispatch_interval_s": 8.0})
    start_change(run.cluster, index, activation="on_confirmation")
    wait_for_stage(run.cluster, "prepared")
    support.post_targets(run.cluster, default=-0.1)
    start_change(run.cluster, index, activation="at_once")
    run.cluster.run_for(4.5)
    run.set_feeders("north", *range(6))  # which a longer interval would include
    run.cluster.run_for(20)

    [report] = run.list_reports("default")
    assert report.final_mw == pytest.approx(-0.1, abs=0.005)


@pytest.mark.parametrize("trigger", ["failover", "resource"])
def test_every_report_of_a_fast_desk_gets_its_final_value(trigger):
    run = AccountRun()
    for _ in range(200):
        support.post_targets(run.cluster, gap_s=0.02, default=-0.1)
    assert sum(each.final_mw is None for each in run.list_reports("default")) > 100
    run.cluster.run_for(0.2)
    if trigger == "failover":
        run.kill_dispatcher_head()
    else:
        run.set_feeders("north", 0)
    run.cluster.run_for(20)

    reports = run.list_reports("default")
    assert len(reports) == 200 and None not in [each.final_mw for each in reports]
    assert [each.final_end_mw for each in reports[5:-1]] == pytest.approx([-0.1] * 194, abs=0.01)


def test_fast_desk_leaves_another_resource_of_its_shard_measured():
    run = AccountRun(north=[0])
    for index in range(1000):
        changes_mw = {"default": -0.1} | ({} if index % 160 else {"north": -0.02})
        support.post_targets(run.cluster, gap_s=0.025, **changes_mw)
    run.cluster.run_for(12)

    assert [each.final_end_mw for each in run.list_reports("north")] == pytest.approx(
        [-0.02] * 7, abs=0.002
    )
    assert None not in [each.final_end_mw for each in run.list_reports("default")]


@pytest.mark.parametrize("offset_s", [-120, -1.5, 1.5, 120])
@pytest.mark.parametrize("is_head", [False, True])
def test_one_wrong_wall_clock_moves_no_report_final_value_or_row(offset_s, is_head):
    run = AccountRun()
    cluster, offsets_s = run.cluster, [0] * len(run.cluster.nodes)
    for node_id, node in enumerate(cluster.nodes):

        def read_wall_clock(node_id=node_id):
            return cluster.read_wall_clock() + timedelta(seconds=offsets_s[node_id])

        node.settings = dataclasses.replace(node.settings, read_wall_clock=read_wall_clock)
        cluster.kill_node(node_id)
        node.start()
    run.run_until(200)
    node_id = (cluster.find_head_node(DISPATCHER_GROUP) + (not is_head)) % len(cluster.nodes)
    offsets_s[node_id], changes_mw = offset_s, [-0.2, -0.05] * 5

    for change_mw in changes_mw:
        target, end_s = cluster.create_target(change_mw), run.time_s + 4
        shifted = replace(target, issued_at=target.issued_at + timedelta(seconds=offset_s))
        report = cluster.send_request(shifted, Report, node_id)
        assert abs((report.issued_at - target.issued_at).total_seconds()) < 0.02
        run.run_until(end_s)

    row = run.check_rows(tolerance_wh=10)["default"]
    assert row.requested_mwh == pytest.approx((4 * sum(changes_mw) - 8 * 0.05) / 3600, rel=0.01)
    finals_mw = [each.final_mw for each in run.list_reports("default")]
    assert finals_mw == pytest.approx(changes_mw, abs=0.005)


@pytest.mark.parametrize(
    ("offset_s", "has_earlier_target"),
    [
        (1, True),
        (-1, True),
        (-60, False),
    ],
)
def test_wrong_clock_of_a_new_head_beside_a_lost_node_dates_no_report(offset_s, has_earlier_target):
    cluster = AccountRun().cluster
    offsets_s = skew_wall_clocks(cluster)
    cluster.run_for(10)
    if has_earlier_target:
        cluster.post_target(0)
    cluster.kill_node(old_head := cluster.find_head_node(DISPATCHER_GROUP))
    cluster.run_for(5)
    new_head = cluster.find_head_node(DISPATCHER_GROUP)
    offsets_s[new_head] = offset_s
    cluster.run_for(10)

    target, other_node = cluster.create_target(-0.1), 3 - old_head - new_head
    report = cluster.send_request(target, Report, other_node)

    assert abs((report.issued_at - target.issued_at).total_seconds()) < 0.15


def test_change_of_feeders_stays_in_the_past_if_all_clocks_step_back():
    run = AccountRun()
    run.set_feeders("north", 0, 2)
    run.cluster.run_for(1)
    run.cluster.origin_s += 60
    support.hold_targets(run.cluster, 5, north=-0.1)
    run.cluster.run_for(8)
    finals_mw = [each.final_mw for each in run.list_reports("north")]
    assert finals_mw == pytest.approx([-0.1] * 5, abs=0.005)
