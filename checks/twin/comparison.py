"""Plays a scenario and its undispatched twin in virtual time.

Invariant: the twin has the same homes, weather, loads and ordinary offline homes, but no desk and
no fault. The difference of their true net exports is the change, by no definition of a baseline.
"""

from datetime import timedelta
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from cellvpp.audit.records import StepSample
from cellvpp.audit.true_power import TOLERANCE_PER_HOME_W
from cellvpp.protocol.requests import ListIntervals
from cellvpp.protocol.settlement import SettlementPage
from cellvpp.simulator.field_events import CloudEdge, EvSurge, HeatWave
from cellvpp.simulator.fleet.batteries import TAPER_S
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun

ROW_S = 300
LEAD_S = 20  # from a scenario's start to its first settlement row
RELATIVE_TOLERANCE = 0.03
_SETTLEMENT_DELAY_S = 60
_WS_PER_MWH = 3.6e9


class Case(NamedTuple):
    """`scenario` starts `LEAD_S` before a row, and its rows from `first_row` on are compared."""

    scenario: Scenario
    first_row: int = 0
    taper_s: float = TAPER_S
    is_idle: bool = False  # the desk posts nothing


class Comparison(NamedTuple):
    """Each array has the mean power of each compared row, in W."""

    twin_w: np.ndarray  # the net export less the twin's
    audit_w: np.ndarray  # the audit's true change
    final_w: np.ndarray
    final_low_w: np.ndarray
    final_high_w: np.ndarray
    requested_w: np.ndarray
    home_count: int

    def compute_tolerance_w(self):
        """The rows' magnitudes count, because a regulation signal's total is about 0."""
        relative_w = RELATIVE_TOLERANCE * np.abs(self.twin_w).mean()
        return max(relative_w, TOLERANCE_PER_HOME_W * self.home_count)

    def list_failures(self):
        twin_w, tolerance_w = self.twin_w.mean(), self.compute_tolerance_w()
        failures = [
            f"{name} is {power_w.mean():.0f} W, but the difference from the twin is {twin_w:.0f} W"
            for name, power_w in (("the audit's change", self.audit_w), ("final_mwh", self.final_w))
            if not abs(power_w.mean() - twin_w) <= tolerance_w
        ]
        is_inside = (self.final_low_w <= self.twin_w) & (self.twin_w <= self.final_high_w)
        if not is_inside.all():
            rows = np.flatnonzero(~is_inside).tolist()
            failures.append(f"the ranges of rows {rows} exclude the difference from the twin")
        return failures


def compare_with_twin(case):
    scenario = case.scenario
    weather = [each for each in scenario.events if isinstance(each, CloudEdge | EvSurge | HeatWave)]
    twin = replace(scenario, desk=DeskTable(), events=tuple(weather))
    twin_cluster, twin_records = _play_scenario(twin, case.taper_s, is_idle=True)
    cluster, records = _play_scenario(scenario, case.taper_s, case.is_idle)
    edges_s = np.arange(LEAD_S + ROW_S * case.first_row, scenario.duration_s + 1, ROW_S)
    audit_w, net_export_w = _average_true_powers_w(records, edges_s)
    rows = _read_rows(cluster, edges_s)
    if _list_offline_homes(cluster) != _list_offline_homes(twin_cluster):
        raise RuntimeError("the twin has other ordinary offline homes")
    names = "final_mwh", "final_low_mwh", "final_high_mwh", "requested_mwh"
    energies_mwh = np.array([[getattr(row, name) for row in rows] for name in names], float)
    return Comparison(
        net_export_w - _average_true_powers_w(twin_records, edges_s)[1],
        audit_w,
        *energies_mwh * _WS_PER_MWH / ROW_S,
        records.resource_home_count,
    )


def _play_scenario(scenario, taper_s, is_idle):
    cluster = VirtualCluster(scenario, physics_step_s=1)
    for simulation in cluster.fleet.machine.simulations.values():
        equipment = simulation.homes.equipment
        equipment.batteries = equipment.batteries._replace(taper_s=float(taper_s))
    run = VirtualRun(cluster)
    run.desk.is_silent = is_idle
    records = run.play_to_end()
    cluster.loop.run_until(cluster.origin_s + scenario.duration_s + _SETTLEMENT_DELAY_S)
    return cluster, records


def _list_offline_homes(cluster):
    churns = (each.homes.churn for each in cluster.fleet.machine.simulations.values())
    return [np.flatnonzero(churn.is_offline).tolist() for churn in churns if churn]


def _average_true_powers_w(records, edges_s):
    """Return the mean change and net export between `edges_s`, in shape (2, rows)."""
    means_w = np.zeros((2, len(edges_s) - 1))
    for shard in records.topology.shards:
        steps = [step for _, step in records.list_shard_records(StepSample, shard)]
        times_s, *powers_w = np.array([(s.time_s, s.change_w, s.net_export_w) for s in steps]).T
        for row, power_w in enumerate(powers_w):
            energy_ws = np.append(0, np.cumsum(np.diff(times_s) * (power_w[1:] + power_w[:-1]) / 2))
            means_w[row] += np.diff(np.interp(edges_s, times_s, energy_ws)) / ROW_S
    return means_w


def _read_rows(cluster, edges_s):
    origin = cluster.read_wall_clock() - timedelta(seconds=cluster.loop.now_s - cluster.origin_s)
    since, until = (origin + timedelta(seconds=s) for s in edges_s[[0, -1]] + (1.0, -1.0))
    return cluster.send_request(ListIntervals(since=since, until=until), SettlementPage).intervals
