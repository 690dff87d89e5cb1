"""The twin check, with a baseline that keeps the devices' undispatched energy.

python -m benchmarks.alternatives.undispatched_devices {devices,head} [PATTERN ...]

A cell's *rebound* is the export that its homes prefer, less what they would prefer without the
dispatch. The head counts it as it counts a certain lapse: plans offset it, and reports and final
values include it. It comes from one of two sources:

devices  each home steps a copy of its battery and vehicle, and reports the difference
head     the head integrates each battery's undispatched energy from telemetry

Envelopes are planned from the batteries' undispatched ranges, unless `--real-demand` is given.

Either source starts at the first row and never ends. The head's state outlives a failover at no
cost, and neither the audit, the ranges, the capacity nor history is corrected. See
`journal/undispatched-energy.md`.
"""

import argparse
import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from copy import copy, deepcopy
from fnmatch import fnmatch
from functools import partial, partialmethod
from unittest import mock

import numpy as np

from cellvpp.control.cell import polling
from cellvpp.control.cell.evidence.estimator import HomeEstimator
from cellvpp.control.cell.planning.demand import DemandTracker
from cellvpp.market.endurance import BATTERY_EFFICIENCY, TAPER_H
from cellvpp.numerics.arrays import BATTERY, EXPORT, IMPORT, KIND_COUNT, SOLAR, UNKNOWN
from cellvpp.protocol.gateway_frames import OFFLINE
from cellvpp.simulator.fleet.actuation import actuate_devices
from cellvpp.simulator.fleet.equipment import Equipment
from cellvpp.simulator.virtual.run import VirtualRun
from checks.twin.cases import create_cases
from checks.twin.comparison import LEAD_S, compare_with_twin

TAPERED_FRACTION = 0.95  # of its rating, below which a battery's charge limit is tapered
advance_equipment = Equipment.advance_to


def clip_totals_w(total_w, load_w, limits_w):
    return np.minimum(np.maximum(total_w, -limits_w[IMPORT]), (limits_w[EXPORT] + load_w).clip(0))


def get_shard_id(estimator):
    context = estimator._record._context
    return next(each.id for each in context.topology.shards if each.cell_group == context.group)


def list_battery_devices(table):
    kinds = (np.arange(len(table.band_start) - 1) % KIND_COUNT).repeat(np.diff(table.band_start))
    return np.flatnonzero(kinds == BATTERY)


class DeviceCopies:
    """A shard's simulated devices without setpoints, inside the envelopes of the real ones."""

    def __init__(self, homes):
        self._homes, self._copy = homes, deepcopy(homes.equipment)
        homes.equipment.advance_to = self._advance_devices

    def estimate_rebound_w(self, _estimator, _now_s):
        state, equipment = self._homes.leases.state, self._homes.equipment
        real_w, copy_w = (
            clip_totals_w(each.preferred_w.sum(axis=0), each.load_w, state.applied_w)
            for each in (equipment.powers, self._copy.powers)
        )
        return np.add.reduceat(real_w - copy_w, equipment.table.home_start[:-1])

    def get_ranges_w(self):
        powers, homes = self._copy.powers, self._copy.batteries.home
        return powers.minimum_w[BATTERY, homes], powers.maximum_w[BATTERY, homes]

    def _advance_devices(self, *arguments):
        state = self._homes.leases.state
        for equipment in (self._homes.equipment, self._copy):
            advance_equipment(equipment, *arguments)
        actuate_devices(self._copy.powers, state._replace(setpoint_w=0 * state.setpoint_w))


class BatteryObserver:
    """Learns the taper from all batteries, and each one's full energy once it has tapered."""

    def __init__(self, homes):
        table, grid = homes.equipment.table, homes.equipment.grid
        self._devices = list_battery_devices(table)
        self._homes = table.home[self._devices].astype(np.int64)
        self._rating_w = grid.homes.battery_w[self._homes].astype(float)
        self._capacity_wh = grid.homes.battery_wh[self._homes].astype(float)
        self._has_solar = grid.homes.solar_w[self._homes] > 0
        # The undispatched energy, and the tapered reading that is nearest to full.
        self._energy_wh, self._nearest_wh, self._nearest_w = np.full((3, len(self._homes)), np.nan)
        self._unlimited_w, self._drain_w = np.zeros((2, len(self._homes)))
        self._taper_h, self._updated_s = TAPER_H, None
        self._ranges_w = np.full((2, len(self._homes)), np.nan)

    def get_ranges_w(self):
        return self._ranges_w

    def estimate_rebound_w(self, estimator, now_s):
        telemetry, (_, leases, readings, _) = estimator._telemetry, estimator._record.evidence
        homes, devices = self._homes, self._devices
        preferred_w, minimum_w, maximum_w = (each[devices] for each in telemetry.powers)
        is_read = (telemetry.status[homes] != OFFLINE) & (
            telemetry.battery_energy_wh[devices] != UNKNOWN
        )
        read_wh = np.where(is_read, telemetry.battery_energy_wh[devices], np.nan)
        full_wh = self._learn_limits(read_wh, -minimum_w, telemetry)
        self._energy_wh -= self._drain_w * (now_s - (self._updated_s or now_s)) / 3600
        self._energy_wh = np.where(np.isnan(self._energy_wh), read_wh, self._energy_wh)
        self._updated_s, load_w = now_s, readings.load_w[homes]
        hidden_w = np.where(
            self._has_solar, load_w - readings.preferred_w[SOLAR, homes], self._unlimited_w
        )
        is_free = (minimum_w < preferred_w) & (preferred_w < maximum_w)
        self._unlimited_w = np.where(is_free & is_read, preferred_w, hidden_w)
        low_w = -((full_wh - self._energy_wh) / self._taper_h).clip(0, self._rating_w)
        high_w = (self._energy_wh * BATTERY_EFFICIENCY / self._taper_h).clip(0, self._rating_w)
        power_w, self._ranges_w = self._unlimited_w.clip(low_w, high_w), (low_w, high_w)
        limits_w = readings.default_w[:, homes] + leases.margin_w[:, homes]
        real_w = readings.preferred_w[:, homes].sum(axis=0)
        total_w = real_w - readings.preferred_w[BATTERY, homes] + power_w
        baseline_w = clip_totals_w(total_w, load_w, limits_w)
        power_w = np.nan_to_num((power_w + baseline_w - total_w).clip(low_w, high_w))
        self._drain_w = np.maximum(power_w / BATTERY_EFFICIENCY, power_w * BATTERY_EFFICIENCY)
        rebound_w = np.nan_to_num(clip_totals_w(real_w, load_w, limits_w) - baseline_w) * is_read
        return np.bincount(telemetry.find_cells(homes), rebound_w, len(telemetry.home_counts))

    def _learn_limits(self, read_wh, charge_w, telemetry):
        """Return each battery's full energy. The cells' sums give that of the unknown ones."""
        is_tapered = np.isfinite(read_wh) & (charge_w < TAPERED_FRACTION * self._rating_w)
        step_w = charge_w - self._nearest_w
        if (is_pair := is_tapered & (np.abs(step_w) > 100)).any():
            self._taper_h = np.median((self._nearest_wh - read_wh)[is_pair] / step_w[is_pair])
        is_nearer = is_tapered & ~(step_w >= 0)
        self._nearest_wh[is_nearer] = read_wh[is_nearer]
        self._nearest_w[is_nearer] = charge_w[is_nearer]
        full_wh = self._nearest_wh + self._nearest_w * self._taper_h
        is_read = np.isfinite(read_wh)
        other_wh = telemetry.stored_wh.sum() + telemetry.storable_wh.sum()
        other_wh -= np.nansum(full_wh[is_read])
        fraction = other_wh / max(self._capacity_wh[np.isnan(full_wh) & is_read].sum(), 1)
        least_wh = read_wh + self._rating_w * self._taper_h
        return np.where(np.isnan(full_wh), np.fmax(fraction * self._capacity_wh, least_wh), full_wh)


class ReboundControl:
    """Wraps the heads' estimators. Its dictionaries are by shard id."""

    def __init__(self, create_source):
        self._create_source, self._sources, self._rebounds_w = create_source, {}, {}

    def play_to_end(self, play, run):
        cluster = run.cluster

        def start_sources():
            for simulation in cluster.fleet.machine.simulations.values():
                self._sources[simulation.shard.id] = self._create_source(simulation.homes)

        if not run.desk.is_silent:
            cluster.loop.call_at(cluster.origin_s + LEAD_S - 4, start_sources)
        return play(run)

    def complete_offers(self, complete, estimator, offers, now_s):
        forecast, shard_id = complete(estimator, offers, now_s), get_shard_id(estimator)
        if source := self._sources.get(shard_id):
            rebound_w = source.estimate_rebound_w(estimator, now_s).astype(np.int64)
            self._rebounds_w[shard_id] = rebound_w
            offers.baseline_w[:] -= rebound_w
            offers.fallback_w[:] += rebound_w
            for steps_w in (forecast.fallback_w, forecast.low_w, forecast.high_w):
                steps_w += rebound_w[:, None]
        return forecast

    def update_demand(self, update, tracker, telemetry, now_s):
        if source := self._sources.get(tracker._model.shard.id):
            devices, telemetry = list_battery_devices(telemetry.table), copy(telemetry)
            telemetry.powers = deepcopy(telemetry.powers)
            for real_w, own_w in zip(telemetry.powers[1:], source.get_ranges_w(), strict=True):
                real_w[devices] = np.where(np.isnan(own_w), real_w[devices], own_w)
        return update(tracker, telemetry, now_s)

    def add_rebound(self, fields, estimate_change, estimator, *arguments):
        estimate = estimate_change(estimator, *arguments)
        for name in fields:
            getattr(estimate, name)[:] += self._rebounds_w.get(get_shard_id(estimator), 0)
        return estimate


def compare_case(source_type, has_real_demand, case):
    control = ReboundControl(source_type)
    wrappers = [
        (VirtualRun, "play_to_end", control.play_to_end),
        (HomeEstimator, "complete_offers", control.complete_offers),
        (HomeEstimator, "estimate_homes", partial(control.add_rebound, ["expected_w"])),
        (
            HomeEstimator,
            "estimate_unreachable",
            partial(control.add_rebound, ["expected_w", "fallback_w"]),
        ),
    ]
    if not has_real_demand:
        wrappers.append((DemandTracker, "update_demand", control.update_demand))
    with ExitStack() as stack:
        for owner, name, wrapper in wrappers:
            method = partialmethod(partial(wrapper, getattr(owner, name)))
            stack.enter_context(mock.patch.object(owner, name, method))
        stack.enter_context(mock.patch.object(polling, "_ENERGY_POLL_PERIOD", 1))
        return compare_with_twin(case)


def main():
    sources = {"devices": DeviceCopies, "head": BatteryObserver}
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("source", choices=sources)
    parser.add_argument("patterns", nargs="*", default=["*"], help="of the cases' names")
    parser.add_argument("--real-demand", action="store_true", help="plan envelopes as today")
    parser.add_argument("--homes", type=int, default=1500)
    parser.add_argument("--seed", type=int, default=7)
    parser.add_argument("--jobs", type=int, help="worker processes; by default one per core")
    options = parser.parse_args()
    cases = create_cases(options.homes, options.seed)
    names = [name for name in cases if any(fnmatch(name, each) for each in options.patterns)]
    print(f"{'mean W per home':20} requested     twin    final tolerance")
    with ProcessPoolExecutor(options.jobs, multiprocessing.get_context("spawn")) as pool:
        compare = partial(compare_case, sources[options.source], options.real_demand)
        results = pool.map(compare, map(cases.get, names))
        for name, result in zip(names, results, strict=True):
            columns_w = result.requested_w, result.twin_w, result.final_w
            means_w = [*map(np.mean, columns_w), result.compute_tolerance_w()]
            verdict = "passed" if abs(means_w[1] - means_w[2]) <= means_w[3] else "FAILED"
            print(
                f"{name:21}", *(f"{w / options.homes:8.1f}" for w in means_w), verdict, flush=True
            )


if __name__ == "__main__":
    main()
