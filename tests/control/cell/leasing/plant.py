"""A virtual cluster whose true network and voltage readings differ from its records."""

from copy import copy
from functools import cache
from unittest.mock import patch

import numpy as np

from cellvpp.audit.power_flow import PowerFlow
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.leases.terms import LeaseMargins
from cellvpp.model.compiler import compile_in_memory
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster

CELL_GROUP = 2
GRID = GridSpec(homes=120, cells=3, feeders=1, ev_chargers=60)
SLOW_TIMING = Timing(grant_lease_s=34, margins=LeaseMargins(settle_s=15))

compile_cached_model = cache(compile_in_memory)  # calibrating three phases takes seconds


class TrueNetwork(PowerFlow):
    """Records each physics step. Tests may change the public attributes at any time."""

    def __init__(self, grid):
        super().__init__(grid, change_pu=1e-4)
        self.source_step_pu = 0.0
        self.reading_error_mpu = np.zeros(grid.home_count, np.int32)
        self.false_readings_mpu = {}  # by home
        self.extremes_pu = []  # (lowest, highest) per step
        self.net_export_w = []  # (homes,) per step

    def try_solve_feeders(self, injections, feeders):
        source_pu = injections.source_pu + np.float32(self.source_step_pu)
        solution = super().try_solve_feeders(injections._replace(source_pu=source_pu), feeders)
        self.extremes_pu.append((solution.extremes_pu[0].min(), solution.extremes_pu[1].max()))
        self.net_export_w.append(injections.active_w)
        return solution

    def measure_home_voltages_mpu(self):
        readings_mpu = super().measure_home_voltages_mpu() + self.reading_error_mpu
        readings_mpu[list(self.false_readings_mpu)] = list(self.false_readings_mpu.values())
        return readings_mpu


def split_phases(grid, seed):
    """Return `grid` with coupled phases, and each home on a random one."""

    def convert(forest, zero_sequence_ratio, phases):
        coupling = np.float32(3 * np.eye(3) + zero_sequence_ratio - 1)
        return forest._replace(
            resistance_pu=forest.resistance_pu * coupling * np.float32(0.4),
            reactance_pu=forest.reactance_pu * coupling * np.float32(0.2),
            connection_phases=phases.astype(np.uint8),
        )

    home_phases = 1 << np.random.default_rng(seed).integers(3, size=grid.home_count)
    return grid._replace(
        mv=convert(grid.mv, 1, np.full(grid.cell_count, 7)), lv=convert(grid.lv, 3, home_phases)
    )


@cache
def open_source(spec, phase_count, polled_fraction=0.0):
    source = copy(open_grid(spec, polled_fraction))
    grid = source.build(range(1))
    if phase_count > source.phase_count:
        grid = split_phases(grid, spec.seed)
    source.phase_count, source.build = phase_count, lambda _: grid
    return source


class Plant:
    """One shard with converged envelopes."""

    def __init__(self, phase_count=1, grid=GRID, **scenario_options):
        scenario = Scenario(grid=grid, **scenario_options)
        source = open_source(grid, phase_count, scenario.field.polled_fraction)
        self.grid = source.build(range(1))
        with (
            patch("cellvpp.simulator.virtual.cluster.open_grid", return_value=source),
            patch("cellvpp.simulator.virtual.cluster.compile_in_memory", compile_cached_model),
        ):
            self.cluster = VirtualCluster(scenario)
            self.cluster.wait_until_ready()
        (self.shard,) = self.cluster.fleet.machine.simulations.values()
        self.replace_lv_network()
        self.cluster.start_scenario()
        self.cluster.run_for(12)

    def get_limits_w(self):
        return self.shard.homes.leases.state.held_w.copy()

    def replace_lv_network(self, **changes):
        true_grid = self.grid._replace(lv=self.grid.lv._replace(**changes))
        self.network = self.shard.homes.equipment.network = TrueNetwork(true_grid)

    def falsify_records(self, seed):
        """Add 20% to impedances, move 10% of homes to another phase, and bias the readings."""
        lv, generator = self.grid.lv, np.random.default_rng([seed, 1])
        phases = lv.connection_phases
        if lv.resistance_pu.shape[1] == 3:
            phases = np.where(generator.random(len(phases)) < 0.1, (phases * 2 - 1) % 7 + 1, phases)
        self.replace_lv_network(
            resistance_pu=lv.resistance_pu * np.float32(1.2),
            reactance_pu=lv.reactance_pu * np.float32(1.2),
            connection_phases=phases,
        )
        self.network.reading_error_mpu[:] = generator.integers(-2, 3, len(phases))

    def step_source_to(self, voltage_pu):
        """Move the source so that the nearer extreme of the true voltage becomes `voltage_pu`."""
        extreme_pu = self.network.extremes_pu[-1][voltage_pu > 1]
        self.network.source_step_pu += (voltage_pu - extreme_pu) / self.grid.lv.voltage_ratio.max()

    def run_for(self, duration_s, target_mw=0.0):
        """Post `target_mw` every 4 s, and return the time of the last step beyond a limit."""
        first_step, start_s = len(self.network.extremes_pu), self.cluster.loop.now_s
        for end_s in range(4, duration_s + 1, 4):
            self.cluster.post_target(target_mw)
            self.cluster.run_for(max(start_s + end_s - self.cluster.loop.now_s, 0))
        lowest_pu, highest_pu = np.transpose(self.network.extremes_pu[first_step:])
        steps = np.flatnonzero((lowest_pu < 0.94) | (highest_pu > 1.10))
        return 0.5 * (steps.max(initial=-1) + 1)
