"""The settlement of a virtual cluster, against the true power of its homes."""

import random
from datetime import timedelta

import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.audit.scoring import score_intervals
from cellvpp.control.dispatcher.settlement.sampler import SettlementSampler
from cellvpp.deployment.settings import ClusterTable
from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.requests import ListIntervals, Refusal
from cellvpp.protocol.settlement import SettlementPage
from cellvpp.protocol.views import Report
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.model_events import ApplyModelEvent
from cellvpp.simulator.node_events import KillNode
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from tests.control.dispatcher.resources import support
from tests.control.true_energy import TrueEnergy

FAILOVERS = (
    KillNode(at_s=61, node="dispatcher_head", duration_s=5),
    KillNode(at_s=122, node="cell_head", duration_s=5),
    ApplyModelEvent(at_s=180, moved_cells=1),
    KillNode(at_s=318, node="dispatcher_head", duration_s=5),
)


class SettlementRun:
    """Plays one period, which starts at 20 s, with a new target in every interval."""

    def __init__(self, *events, interval_s=4, seed=1, home_count=300, **field):
        rng, scale = random.Random(seed), home_count / 300
        targets = [Target(s, scale * rng.uniform(-0.25, 0.05)) for s in range(0, 330, interval_s)]
        scenario = Scenario(
            seed=seed,
            grid=GridSpec(homes=home_count, cells=home_count // 75, feeders=2, seed=seed),
            cluster=ClusterTable(cells_per_group=home_count // 150),
            start_time="11:59:40",
            duration_s=330,
            desk=DeskTable(interval_s=interval_s, targets=tuple(targets)),
            events=list(events),
            field=FieldSettings(**field),
        )
        cluster = self.cluster = VirtualCluster(scenario, physics_step_s=1)
        run, energy = VirtualRun(cluster), TrueEnergy(cluster, 0.1)
        start = cluster.read_wall_clock() + timedelta(seconds=20)
        self.records = run.play_to_end()
        cluster.run_for(30)
        query = ListIntervals(
            since=start + timedelta(seconds=1), until=start + timedelta(seconds=2)
        )
        [self.row] = cluster.send_request(query, SettlementPage).intervals
        start_s = self.row.start.timestamp()
        net_export_ws, change_ws = energy.integrate_powers_ws(start_s, start_s + 300)
        self.true_mwh, self.baseline_mwh = change_ws / 3.6e9, (net_export_ws - change_ws) / 3.6e9
        in_period = (each for each in targets if 20 <= each.at_s < 320)
        self.posted_mwh = sum(each.export_change_mw for each in in_period) * interval_s / 3600

    def check_final_energy(self):
        assert self.row.status == "final"
        assert self.row.final_mwh == pytest.approx(self.true_mwh, rel=0.01)
        assert self.row.final_low_mwh < self.true_mwh < self.row.final_high_mwh


def test_row_agrees_with_the_true_energy_and_the_audit_through_failovers():
    run = SettlementRun(*FAILOVERS)
    row, scores = run.row, score_intervals(run.records)[5:80]

    run.check_final_energy()
    assert row.requested_mwh == pytest.approx(run.posted_mwh, rel=0.01)
    assert row.baseline_mwh == pytest.approx(run.baseline_mwh, rel=0.01)
    assert (row.target_s, row.report_count, row.unmeasured_report_count) == (300, 75, 0)
    on_target_count = sum(score.on_target for score in scores)
    assert 75 * row.on_target_fraction == pytest.approx(on_target_count, abs=1.5)
    assert row.score > 0.98


def test_final_energy_includes_the_time_between_the_intervals_of_a_slow_desk():
    run = SettlementRun(*FAILOVERS[:2], interval_s=20, model="realistic")
    run.check_final_energy()
    assert (run.row.target_s, run.row.report_count) == (180, 15)


def test_final_energy_includes_the_lapses_of_a_loss_of_quorum():
    run = SettlementRun(*(KillNode(at_s=100, node=node, duration_s=50) for node in range(3)))
    run.check_final_energy()
    assert run.row.target_s < 270 and run.true_mwh < 1.2 * run.row.requested_mwh < 0


def test_outage_beyond_the_gateways_series_leaves_a_partial_row():
    run = SettlementRun(*(KillNode(at_s=70, node=node, duration_s=200) for node in range(3)))
    row = run.row
    assert (row.status, row.final_mwh, row.final_low_mwh) == ("partial", None, None)
    assert 240 <= row.measured_s <= 280 and row.measured_mwh < 0
    assert row.target_s == pytest.approx(300 - 200 + 10, abs=8)


def test_outage_in_which_most_homes_have_no_estimate_is_not_measured():
    kills = (KillNode(at_s=100, node=node, duration_s=50) for node in range(3))
    row = SettlementRun(*kills, polled_fraction=1.0, poll_interval_s=10).row
    assert (row.status, row.final_mwh) == ("partial", None) and 220 <= row.measured_s <= 280


def test_each_resource_has_its_own_table():
    cluster = support.start_cluster(resources={"north": [0, 2]})

    def post_target(change_mw, name):
        cluster.send_request(replace(cluster.create_target(change_mw), resource=name), Report)

    cluster.run_for(10)
    for _ in range(10):
        post_target(-0.1, "north")
        post_target(0.05, "default")
        cluster.run_for(4)
    post_target(0, "north")
    post_target(0, "default")
    cluster.run_for(50)

    for name, power_mw in ("north", -0.1), ("default", 0.05):
        total = cluster.send_request(ListIntervals(name), SettlementPage).total
        assert total.requested_mwh == pytest.approx(power_mw * 40 / 3600, rel=0.02)
        assert total.measured_mwh == pytest.approx(total.requested_mwh, rel=0.01)
        assert (total.report_count, total.on_target_fraction) == (11, 1)
    refusal = cluster.send_request(ListIntervals("south"), SettlementPage)
    assert isinstance(refusal, Refusal) and refusal.reason == "not_found"


def test_resources_log_their_samples_at_different_times(monkeypatch):
    cluster = support.start_cluster(resources={f"region-{index}": [index] for index in range(5)})
    cluster.kill_node(cluster.list_heads(0)[0].context.settings.node_id)
    times_s, create_samples = {}, SettlementSampler._create_samples

    def record_time(sampler, *arguments):
        times_s[sampler] = cluster.loop.now_s
        return create_samples(sampler, *arguments)

    monkeypatch.setattr(SettlementSampler, "_create_samples", record_time)
    cluster.run_for(60)
    assert len(times_s) == 6 and np.diff(sorted(times_s.values())).min() > 0.01
