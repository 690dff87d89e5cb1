"""History's energy over ten minutes, against the true power of the simulated homes."""

import random

import polars as pl
import pytest

from cellvpp.deployment.settings import ClusterTable
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.field_events import CutCells, FieldLink, HeatWave, RebootDevices
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.model_events import ApplyModelEvent
from cellvpp.simulator.node_events import KillNode
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from checks.harness.history import VirtualHistory
from tests.control.true_energy import TrueEnergy

COLUMNS = ("net_export_wh", "dispatched_wh")


class EnergyRun:
    """A run with a new target in every interval, whose periods start at 20 s."""

    def __init__(self, directory, *events, period_count=2, **field):
        rng, end_s = random.Random(1), 20 + 300 * period_count
        times_s = range(0, end_s + 32, 4)
        scenario = Scenario(
            grid=GridSpec(homes=300, cells=4, feeders=2),
            cluster=ClusterTable(cells_per_group=2),
            start_time="11:59:40",
            duration_s=end_s + 32,
            desk=DeskTable(targets=tuple(Target(s, rng.uniform(-0.5, 0.1)) for s in times_s)),
            events=list(events),
            field=FieldSettings(**field),
        )
        self.cluster = VirtualCluster(scenario, physics_step_s=2)
        run, self._history = VirtualRun(self.cluster), VirtualHistory(self.cluster, directory)
        start_s, energy = self.cluster.read_wall_clock().timestamp(), TrueEnergy(self.cluster, 0.25)
        run.play_to_end()
        true_ws = energy.integrate_powers_ws(start_s + 20, start_s + end_s)
        self.true_wh = {name: ws / 3600 for name, ws in zip(COLUMNS, true_ws, strict=True)}

    def read_rows(self, axis):
        return self._history.read_rows(axis).filter(pl.col("start").dt.hour() == 12)

    def check_energy(self, axis):
        rows = self.read_rows(axis)
        for column in COLUMNS:
            stored_wh = rows[column].sum() + rows[f"backfill_{column}"].sum()
            assert stored_wh == pytest.approx(self.true_wh[column], rel=0.01), column


def test_moved_cells_count_once_on_every_axis(tmp_path):
    changes = [ApplyModelEvent(at_s=at_s, moved_cells=2) for at_s in (70, 190, 319, 450)]
    run = EnergyRun(tmp_path, *changes, KillNode(at_s=260, node="cell_head", duration_s=5))

    homes, cells, feeders = map(run.read_rows, ("homes", "cells", "feeders"))
    assert homes["arrival_offset_s"].count() > 50
    assert homes["observed_s"].to_list() == 600 * [300]
    assert feeders["net_export_wh"].sum() == pytest.approx(cells["net_export_wh"].sum(), abs=6)
    for axis in "homes", "cells", "feeders":
        run.check_energy(axis)


def test_outages_of_nodes_and_homes_lose_no_energy(tmp_path):
    """One outage of each kind spans the end of the first period."""
    kills = [KillNode(at_s=at_s, node=node, duration_s=45) for at_s in (60, 290) for node in (0, 1)]
    cut = CutCells(at_s=200, duration_s=250, cells=1, link="devices")
    run = EnergyRun(tmp_path, *kills, cut, RebootDevices(at_s=520, devices=100))

    assert run.read_rows("feeders")["observed_s"].max() < 300
    run.check_energy("feeders")


def test_energy_of_polled_homes_follows_a_load_that_changes_between_polls(tmp_path):
    heat_wave = HeatWave(at_s=100, factor=3)
    run = EnergyRun(tmp_path, heat_wave, polled_fraction=1.0, poll_interval_s=120)
    run.check_energy("feeders")


def test_feeders_estimate_the_lapse_of_homes_that_stay_offline(tmp_path):
    run = EnergyRun(tmp_path, CutCells(at_s=100, cells=1, link="devices"), period_count=1)
    feeders, true_wh = run.read_rows("feeders"), run.true_wh["dispatched_wh"]

    missing_wh = true_wh - feeders["dispatched_wh"].sum()
    assert missing_wh < -1000
    assert feeders["offline_dispatched_wh"].sum() == pytest.approx(missing_wh, rel=0.1)


def test_homes_that_move_while_they_are_offline_keep_their_backfill(tmp_path):
    outage = FieldLink(at_s=40, duration_s=200, offline=0.5)
    run = EnergyRun(tmp_path, outage, ApplyModelEvent(at_s=150, moved_cells=2))
    assert run.read_rows("homes")["arrival_offset_s"].count() > 20
    run.check_energy("homes")
    run.check_energy("feeders")
