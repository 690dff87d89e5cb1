import dataclasses
from datetime import timedelta

import numpy as np
import polars as pl
import pytest

from cellvpp.audit.scoring import score_intervals
from cellvpp.control.cell.history import recorder
from cellvpp.grid.spec import GridSpec
from cellvpp.numerics.arrays import EXPORT, SOLAR
from cellvpp.protocol.history import Column, HistorySample, decompress_values
from cellvpp.protocol.requests import GetHome
from cellvpp.protocol.views import HomeView
from cellvpp.simulator.field_events import CutCells, SourceVoltage
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.limit_events import OperatorLimitEvent
from cellvpp.simulator.model_events import ApplyModelEvent
from cellvpp.simulator.node_events import KillNode
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from checks.harness.history import VirtualHistory
from tests.simulator.virtual.clusters import CELL_GROUP

STEP_S = 4
CURTAILED_WH = pl.sum_horizontal("^curtailed_.*$")


class RecordedRun:
    """A run whose only whole period lasts from 20 s to 320 s."""

    def __init__(self, directory, *events, target_mw=0.0, targets=None, **field):
        scenario = Scenario(
            grid=GridSpec(homes=300, cells=3, feeders=1),
            start_time="11:59:40",
            duration_s=352,
            desk=DeskTable(targets=targets or (Target(0, target_mw),)),
            events=list(events),
            field=FieldSettings(**field),
        )
        self.cluster = VirtualCluster(scenario, physics_step_s=STEP_S)
        self._run = VirtualRun(self.cluster)
        self.history = VirtualHistory(self.cluster, directory)
        self.true_curtailed_wh = self.true_export_limit_w = 0.0  # by home
        for at_s in range(20 + STEP_S // 2, 320, STEP_S):
            self.cluster.loop.call_later(at_s, self._add_true_values)

    def finish_period(self):
        """Return the rows of the homes, the cells and the feeder."""
        scores = score_intervals(self._run.play_to_end())
        self.scores = [score for score in scores if 20 <= score.at_s < 320]
        tables = map(self.history.read_rows, ("homes", "cells", "feeders"))
        homes, cells, feeders = (each.filter(pl.col("start").dt.minute() == 0) for each in tables)
        return homes, cells, feeders.row(named=True)

    def _add_true_values(self):
        [shard] = self.cluster.fleet.machine.simulations.values()
        powers = shard.homes.sensors.powers
        self.true_curtailed_wh += (
            (powers.preferred_w[SOLAR] - powers.actual_w[SOLAR]) / 3600 * STEP_S
        )
        held_w = np.maximum(shard.homes.leases.state.held_w[EXPORT], -powers.load_w)
        self.true_export_limit_w += held_w / 300 * STEP_S


def create_limit(at_s=0, name="storm", **terms):
    return OperatorLimitEvent(
        at_s=at_s, name=name, **{"feeders": (0,), "export_limit_mw": 0} | terms
    )


def test_every_replica_gets_samples_that_agree_with_true_power(tmp_path):
    run = RecordedRun(tmp_path, target_mw=-0.3)
    homes, _, feeder = run.finish_period()

    assert all(node_ids == {0, 1, 2} for node_ids in run.history.receivers.values())
    assert homes["observed_s"].to_list() == 300 * [300] and not homes["estimated_s"].sum()
    for column, name in (("net_export_wh", "true_net_export_mw"), ("dispatched_wh", "true_mw")):
        true_wh = sum(getattr(score, name) for score in run.scores) * 4e6 / 3600
        assert feeder[column] == pytest.approx(true_wh, rel=0.01)
        assert homes[column].sum() == pytest.approx(true_wh, rel=0.01)
    assert feeder["curtailed_dispatch_wh"] > 0 == feeder["curtailed_lapse_wh"]
    assert feeder["voltage_max_mpu"] == homes["voltage_max_mpu"].max() > 1000
    assert feeder["voltage_min_mpu"] == homes["voltage_min_mpu"].min() > 1000
    causes = set(homes.filter(pl.col("curtailed_network_wh") > 0)["export_cause"])
    assert causes and causes <= {"cell_network", "feeder_budget"}


def test_unreachable_cell_has_no_rows(tmp_path):
    homes, cells, feeder = RecordedRun(
        tmp_path, CutCells(at_s=0, cells=1, link="devices")
    ).finish_period()
    assert (len(cells), feeder["observed_s"]) == (2, len(homes))  # 1 s for each home


def test_lapsed_cell_names_its_cause(tmp_path):
    _, cells, _ = RecordedRun(tmp_path, CutCells(at_s=0, cells=1, link="feeder")).finish_period()
    is_lapsed = cells["export_cause"] == "lapsed_lease"
    assert is_lapsed.sum() == 1
    assert ((cells["curtailed_lapse_wh"] > 0) == is_lapsed).all()


def test_short_lapse_at_the_end_of_a_period_does_not_replace_its_main_cause(tmp_path):
    run = RecordedRun(tmp_path, create_limit(), CutCells(at_s=240, cells=1, link="feeder"))
    _, cells, _ = run.finish_period()
    assert cells["curtailed_lapse_wh"].sum()
    assert set(cells["export_cause"]) == {"operator_limit"}


def test_operator_limit_is_named_and_charged_only_with_the_loss_that_it_adds(tmp_path):
    _, _, unlimited = RecordedRun(tmp_path / "unlimited").finish_period()
    limits = create_limit(export_limit_mw=0.05), create_limit(name="works", feeders=(), cells=(1,))
    run = RecordedRun(tmp_path / "limited", *limits)
    _, cells, feeder = run.finish_period()

    assert cells["export_operator_limit"].to_list() == ["storm", "works", "storm"]
    assert (unlimited["curtailed_operator_wh"], unlimited["export_operator_limit"]) == (0, None)
    added_wh = run.true_curtailed_wh.sum() - unlimited["curtailed_network_wh"]
    assert feeder["curtailed_operator_wh"] == pytest.approx(added_wh, rel=0.02)
    assert feeder["curtailed_network_wh"] == pytest.approx(
        unlimited["curtailed_network_wh"], rel=0.2
    )


@pytest.mark.parametrize("duration_s", [None, 60])
def test_polled_home_loses_energy_only_while_it_holds_the_limit(tmp_path, duration_s):
    run = RecordedRun(tmp_path, create_limit(170, duration_s=duration_s), polled_fraction=0.5)
    homes, _, _ = run.finish_period()
    [head] = run.cluster.list_heads(CELL_GROUP)
    fetched_s = (
        head.telemetry.fetched_s
        - head.context.now_s
        + run.cluster.loop.now_s
        - run.cluster.origin_s
    )
    is_polled = head.model.register.is_polled

    not_polled = homes.filter(is_polled & (fetched_s < 168))
    assert len(not_polled) and not not_polled["curtailed_operator_wh"].sum()
    assert not_polled["export_operator_limit"].is_null().all()
    polled = homes.filter(is_polled & (fetched_s > 180) & (fetched_s < 228), CURTAILED_WH > 0)
    assert set(polled["export_operator_limit"]) == {"storm"}
    assert polled["curtailed_operator_wh"].sum() > polled["curtailed_network_wh"].sum()
    error_wh = abs(homes.select(CURTAILED_WH).to_numpy()[:, 0] - run.true_curtailed_wh)
    # Within one sample, except where a load has changed between two polls.
    assert (error_wh <= head.model.register.solar_w * 16 / 3600).mean() > 0.98
    assert homes.select(CURTAILED_WH.sum()).item() == pytest.approx(
        run.true_curtailed_wh.sum(), rel=0.05
    )


@pytest.mark.parametrize("field_model", ["ideal", "realistic"])
@pytest.mark.parametrize("step_pu", [0.05, 0.1])  # load alone is under and over 1.10 pu
def test_negative_limits_are_recorded_as_the_net_export_that_they_allow(
    tmp_path, step_pu, field_model
):
    event = SourceVoltage(at_s=60, feeders=1, step_pu=step_pu)
    run = RecordedRun(tmp_path, event, model=field_model)
    homes = run.finish_period()[0].filter(observed_s=300)
    [shard] = run.cluster.fleet.machine.simulations.values()

    assert shard.homes.leases.state.held_w[EXPORT].min() < 0
    error_w = homes["export_limit_w"].to_numpy() - run.true_export_limit_w[homes["id"]]
    assert abs(error_w.mean()) < 200  # a sample can date the step 12 s early
    true_wh = run.true_curtailed_wh[homes["id"]].sum()
    assert homes["curtailed_network_wh"].sum() == pytest.approx(true_wh, rel=0.05)
    assert set(homes["export_cause"]) == {"measured_voltage", "none"}


def test_home_that_ignores_its_envelope_loses_nothing(tmp_path):
    run = RecordedRun(tmp_path, create_limit(), noncompliant_fraction=0.2)
    homes, _, _ = run.finish_period()
    ignoring = homes.filter(run.true_curtailed_wh == 0, pl.col("net_export_wh") > 100)
    assert len(ignoring) > 10
    assert set(ignoring.select(CURTAILED_WH, "export_limit_w", "export_cause").rows()) == {
        (0, 0, "none")
    }
    view = run.cluster.send_request(GetHome(ignoring["id"][0]), HomeView)
    assert view.is_estimated or view.curtailed_w == 0 < view.net_export_w


@pytest.mark.parametrize("field_model", ["ideal", "realistic"])
def test_failovers_and_a_model_change_lose_none_of_the_period(tmp_path, field_model):
    _, _, undisturbed = RecordedRun(
        tmp_path / "undisturbed", create_limit(), model=field_model
    ).finish_period()
    kills = [KillNode(at_s=at_s, node="cell_head", duration_s=5) for at_s in (50, 115, 250, 318)]
    change = ApplyModelEvent(at_s=140, replaced_transformers=1)
    run = RecordedRun(tmp_path / "faults", create_limit(), change, *kills, model=field_model)
    homes, _, feeder = run.finish_period()

    [head] = run.cluster.list_heads(CELL_GROUP)
    assert head.context.topology.index.version == 2 and head.context.epoch > 5
    assert homes["observed_s"].median() == 300
    assert feeder["observed_s"] >= undisturbed["observed_s"]
    true_wh = run.true_curtailed_wh[homes["id"]] @ homes["observed_s"].to_numpy() / 300
    assert homes.select(CURTAILED_WH.sum()).item() == pytest.approx(true_wh, rel=0.01)
    expected_wh = undisturbed["curtailed_operator_wh"]
    assert feeder["curtailed_operator_wh"] == pytest.approx(expected_wh, rel=0.02)


def collect_samples(cluster):
    """Return the list to which the samples that node 0 stores are appended."""
    samples = []
    cluster.environment.step_observers.append(
        lambda address, output: samples.extend(() if address else output.history)
    )
    return samples


def test_sample_names_a_limit_that_is_replaced_between_its_slices(tmp_path, monkeypatch):
    monkeypatch.setattr(recorder, "_CELLS_PER_SLICE", 1)
    limits = create_limit(duration_s=30), create_limit(30, "works")
    cluster = RecordedRun(tmp_path, *limits).cluster
    cluster.run_for(25)
    [head] = cluster.list_heads(CELL_GROUP)
    task = head._history.instance._publish_sample()
    next(task)
    cluster.run_for(20)
    samples = collect_samples(cluster)

    head.context.start_task(task)
    cluster.run_for(1)

    causes = np.hstack([decompress_values(part)[Column.CAUSE] for part in samples[0].parts])
    names = {samples[0].limit_names.get(-cause) for cause in causes[causes < 0]}
    assert names == {"storm", "works"}


def test_failovers_lose_no_dispatched_energy(tmp_path):
    kills = [KillNode(at_s=at_s, node="cell_head", duration_s=5) for at_s in range(41, 300, 50)]
    run = RecordedRun(tmp_path, *kills, target_mw=-0.3)
    _, _, feeder = run.finish_period()
    true_wh = sum(score.true_mw for score in run.scores) * 4e6 / 3600
    assert feeder["observed_s"] == 300 and feeder["estimated_s"] == 0
    assert feeder["dispatched_wh"] == pytest.approx(true_wh, rel=0.01)


def step_wall_clocks(cluster, node_ids, offset_s):
    """Restart the nodes in turn, with wall clocks that are `offset_s` ahead."""
    for node in (cluster.nodes[node_id] for node_id in node_ids):
        node.kill()
        node.settings = dataclasses.replace(
            node.settings,
            read_wall_clock=lambda: cluster.read_wall_clock() + timedelta(seconds=offset_s),
        )
        node.start()


def collect_time_errors_s(cluster, duration_s):
    """Run, and return how far ahead of the true time each sample is dated."""
    errors_s = []
    cluster.environment.step_observers.append(
        lambda _, output: errors_s.extend(
            sample.time_s - cluster.read_wall_clock().timestamp()
            for sample in getattr(output, "history", ())
        )
    )
    cluster.run_for(duration_s)
    return errors_s.copy()


@pytest.mark.parametrize("offset_s", [-120, 3600])
def test_wrong_wall_clock_of_the_head_does_not_date_samples(tmp_path, offset_s):
    cluster = RecordedRun(tmp_path).cluster
    cluster.run_for(30)
    node_id = cluster.find_head_node(CELL_GROUP)
    step_wall_clocks(cluster, [node_id], offset_s)
    cluster.wait_until(lambda: cluster.nodes[node_id].process.machine.get_head(CELL_GROUP), 120)
    errors_s = collect_time_errors_s(cluster, 40)
    assert len(errors_s) >= 9 and max(map(abs, errors_s)) < 2


def test_clocks_that_all_step_back_date_no_sample_into_recorded_time(tmp_path):
    cluster = RecordedRun(tmp_path).cluster
    cluster.run_for(30)
    step_wall_clocks(cluster, range(3), -120)
    assert not collect_time_errors_s(cluster, 100)
    assert collect_time_errors_s(cluster, 40)


def test_history_resumes_when_clocks_that_were_all_ahead_are_corrected(tmp_path):
    cluster = RecordedRun(tmp_path).cluster
    for offset_s in 0, 86_400, 0:
        step_wall_clocks(cluster, range(3), offset_s)
        assert collect_time_errors_s(cluster, 60)[-1] == pytest.approx(offset_s, abs=2)


def test_time_between_the_polls_of_a_home_is_estimated(tmp_path):
    homes, _, _ = RecordedRun(tmp_path, polled_fraction=0.5).finish_period()
    assert homes["estimated_s"].is_between(240, 300).mean() == pytest.approx(0.5, abs=0.1)
    assert (homes["estimated_s"] == 0).mean() == pytest.approx(0.5, abs=0.1)


def test_sample_that_only_its_head_has_is_not_logged_before_a_failover(tmp_path):
    cluster, dropped = RecordedRun(tmp_path).cluster, []
    cluster.run_for(30)
    cluster.network.drop_rules.append(
        lambda packet: isinstance(packet.message, HistorySample) and not dropped.append(packet)
    )
    cluster.wait_until(lambda: dropped, 20)
    cluster.run_for(1)
    cluster.kill_node(cluster.find_head_node(CELL_GROUP))
    lost = dropped[0].message
    cluster.wait_until(lambda: dropped[-1].message.time_s > lost.time_s, 20)
    assert dropped[-1].message.since_s == lost.since_s


def compare_alternating_targets(directory, interval_s):
    """Return the feeder's `dispatched_wh` and the true one."""
    times_s = range(0, 352, interval_s)
    targets = tuple(
        Target(at_s, (-0.5, -0.02, -0.02)[index % 3]) for index, at_s in enumerate(times_s)
    )
    run = RecordedRun(directory, targets=targets)
    _, _, feeder = run.finish_period()
    return feeder["dispatched_wh"], sum(score.true_mw for score in run.scores) * 4e6 / 3600


def test_reading_from_before_a_smaller_target_still_counts_as_dispatched(tmp_path):
    dispatched_wh, true_wh = compare_alternating_targets(tmp_path, 24)
    assert dispatched_wh == pytest.approx(true_wh, rel=0.01)


def test_energy_follows_targets_that_change_between_samples(tmp_path):
    dispatched_wh, true_wh = compare_alternating_targets(tmp_path, 4)
    assert dispatched_wh == pytest.approx(true_wh, rel=0.01)


def test_export_service_has_the_true_loss_and_the_times_under_a_limit_and_on_a_default(tmp_path):
    """The homes stay online for a minute in which their cells have no grant."""
    limit = create_limit(at_s=50, duration_s=60)
    run = RecordedRun(tmp_path, limit, CutCells(at_s=140, duration_s=120, cells=3, link="feeder"))
    true_s = np.zeros(2)

    def add_true_times():
        [shard] = run.cluster.fleet.machine.simulations.values()
        powers, is_leased = shard.homes.equipment.powers, shard.homes.leases.state.is_leased
        true_s[:] += np.mean([powers.preferred_w[SOLAR] > powers.actual_w[SOLAR], ~is_leased], 1)

    for at_s in range(20, 320):
        run.cluster.loop.call_later(at_s + 0.5, add_true_times)
    *_, feeder = run.finish_period()

    assert feeder["limited_s"] == pytest.approx(true_s[0], abs=10) and true_s[0] > 30
    assert feeder["default_s"] == pytest.approx(true_s[1], abs=10) and true_s[1] > 30
