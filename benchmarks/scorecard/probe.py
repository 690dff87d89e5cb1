"""Plays one scenario in virtual time, and writes `probe.json` beside its usual output.

The probe reads the simulated homes at every physics step, so its figures do not depend on the
measured checkout's audit or summary.
"""

import argparse
import dataclasses
import json
from collections import deque
from functools import partial
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.scorecard.excursions import ExcursionCounter, remove_device_power
from cellvpp.consensus.timing import ConsensusTiming
from cellvpp.model.build.preparation import prepare_grid
from cellvpp.numerics.arrays import EV_CHARGER, SOLAR
from cellvpp.simulator import baselines
from cellvpp.simulator.fleet.fleet import Fleet
from cellvpp.simulator.run_output import write_run_output
from cellvpp.simulator.scenario import load_scenario
from cellvpp.simulator.summary import Execution
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from checks.reference.ac_solvers import open_solver
from checks.reference.perfect_information import compute_optimal_output_kw

ENERGY_NAMES = (
    "solar_available_wh",
    "solar_wh",
    "ev_requested_wh",
    "ev_delivered_wh",
    "net_export_wh",
)


class ShardProbe:
    """Sums energy before and after `options.from_s`. Excursions count from the first dispatch."""

    def __init__(self, scenario, simulation, options):
        self._scenario, self._options = scenario, options
        self._equipment = equipment = simulation.homes.equipment
        self.is_polled = simulation.homes.polled.is_polled
        self.cell_count = simulation.grid.cell_count
        self.excursions = ExcursionCounter(equipment, scenario.planning, options.step_s)
        self.energy_wh = np.zeros((2, len(ENERGY_NAMES), equipment.grid.home_count))
        self.optimum_samples_kw = []  # the available and the optimal solar output
        self._highest = (-np.inf, None)  # voltage, and the net export at that step
        check_step = simulation.homes.audit.check_step

        def check_and_observe(solution, injections, feeders):
            time_s = simulation._scheduler.get_scenario_time_s()
            if time_s < scenario.duration_s:
                self._observe_step(solution, injections, feeders, time_s)
            return check_step(solution, injections, feeders)

        simulation.homes.audit.check_step = check_and_observe

    def compute_replay_error_pu(self, network_path):
        """Solve the step with the highest voltage in OpenDSS, and return the difference."""
        names = np.strings.decode(self._equipment.grid.list_names("homes")).tolist()
        highest_pu, export_va = self._highest
        voltage_v = open_solver(network_path, names).solve(-export_va, None, 0).voltage_v
        return abs(voltage_v.max() / self._scenario.planning.nominal_voltage_v - highest_pu)

    def _observe_step(self, solution, injections, feeders, time_s):
        options, powers = self._options, self._equipment.powers
        self.excursions.observe_step(solution, injections, feeders, time_s)
        if options.replay and (highest_pu := float(solution.extremes_pu.max())) > self._highest[0]:
            self._highest = highest_pu, injections.active_w + 1j * injections.reactive_var
        if feeders.start:
            return
        solar_w = powers.maximum_w[SOLAR], powers.actual_w[SOLAR]
        charging_w = -powers.preferred_w[EV_CHARGER], -powers.actual_w[EV_CHARGER]
        served_w = np.minimum(*charging_w)  # a dispatch can add charging that was not requested
        power_w = np.array([*solar_w, charging_w[0], served_w, injections.active_w], np.float64)
        self.energy_wh[int(time_s >= options.from_s)] += power_w * (options.step_s / 3600)
        progress = (time_s - options.from_s) / (self._scenario.duration_s - options.from_s)
        if progress * options.optimum_count > len(self.optimum_samples_kw) + 0.5:
            planning, available_kw = self._scenario.planning, solar_w[0] / 1000
            load_alone = remove_device_power(self._equipment, injections, planning.reactive_ratio)
            grid = self._equipment.grid
            optimal_kw = compute_optimal_output_kw(grid, available_kw, load_alone, planning)
            self.optimum_samples_kw.append((float(available_kw.sum()), optimal_kw))


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--from-s", type=float, default=0)
    parser.add_argument("--step-s", type=float, default=0.5, help="of the physics")
    parser.add_argument("--optimum-count", type=int, default=0, help="samples of the optimum")
    parser.add_argument("--replay", action="store_true", help="of one cell, in OpenDSS")
    parser.add_argument("--one-shard", action="store_true", help="and a heartbeat per step")
    parser.add_argument("--fixed-limit", action="store_true", help="also play that baseline")
    return parser.parse_args()


def play_fixed_limit(cluster, options):
    """Return the probes of the same homes and events with no cluster, on a fixed export limit."""
    set_defaults = partial(baselines._fill_defaults, baselines.BASELINE_LIMITS_W["fixed"])
    settings = dataclasses.replace(cluster.fleet.machine._settings, override_defaults=set_defaults)
    fleet, scenario = Fleet(settings, 0.0), cluster.scenario
    probes = [ShardProbe(scenario, each, options) for each in fleet.simulations.values()]
    deque(baselines._play_fleet(fleet, scenario.duration_s), maxlen=0)
    return probes


def summarise_probes(probes, duration_s):
    cold_wh, settled_wh = np.dstack([probe.energy_wh for probe in probes]).round(3).tolist()
    counters = [probe.excursions for probe in probes]
    for counter in counters:
        counter.close_window()
    return dict(zip(ENERGY_NAMES, settled_wh, strict=True)) | {
        "cold_start": dict(zip(ENERGY_NAMES, cold_wh, strict=True)),
        "is_polled": np.hstack([probe.is_polled for probe in probes]).tolist(),
        "optimum_samples_kw": [sample for probe in probes for sample in probe.optimum_samples_kw],
        "cell_hours": sum(probe.cell_count for probe in probes) * duration_s / 3600,
        "excursion_count": sum(counter.count for counter in counters),
        "longest_excursion_s": max(counter.longest_s for counter in counters),
        "deepest_excursion_pu": max(counter.deepest_pu for counter in counters),
        "outside_mean_count": sum(counter.outside_mean_count for counter in counters),
    }


def main():
    options = parse_options()
    original, directory = load_scenario(options.scenario), options.output_directory
    directory.mkdir()
    grid, planning = prepare_grid(original.grid, original.planning, directory)
    scenario = replace(original, grid=grid, planning=planning)
    keys = {"physics_step_s": options.step_s}
    if options.one_shard:
        keys |= {"consensus_timing": ConsensusTiming(heartbeat_s=options.step_s), "shard_count": 1}
    cluster = VirtualCluster(scenario, **keys)
    run, simulations = VirtualRun(cluster), cluster.fleet.machine.simulations.values()
    probes = [ShardProbe(cluster.scenario, simulation, options) for simulation in simulations]
    write_run_output(directory, scenario, run.play_to_end(), Execution(virtual_time=True))

    result = summarise_probes(probes, scenario.duration_s)
    if options.fixed_limit:
        fixed_probes = play_fixed_limit(cluster, options)
        result["fixed_limit"] = summarise_probes(fixed_probes, scenario.duration_s)
    if options.replay:
        result["replay_error_pu"] = probes[0].compute_replay_error_pu(Path(original.grid.network))
    (directory / "probe.json").write_text(json.dumps(result))


if __name__ == "__main__":
    main()
