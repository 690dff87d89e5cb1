"""Time a refresh of every envelope, beside its peers: python -m benchmarks.envelope_refresh

A refresh is, for each cell and direction, one solve per curve point and one under the grant, plus
the feeders' allocation. The peers do the cells' solves on a sample, scaled up by home count. Their
models are built beforehand, untimed.
"""

import argparse
import time

import highspy
import numpy as np

from cellvpp.arrays import EXPORT, IMPORT
from cellvpp.envelopes.allocation.curves import POINT_FRACTIONS
from cellvpp.envelopes.models import CURVE_SIZE, allocate_hierarchy
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.grants import BAND, BAND_UNIT_PU
from cellvpp.grid.model import FIXED_LOAD_W
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.assembly import build_models
from checks.reference.balanced_ac import BalancedAcModel
from checks.reference.central_lp import TreeProgram
from checks.workloads.envelope_demand import CASES, draw_demand

SAMPLE_COUNT = 100
BISECTION_STEP_COUNT = 7  # to 1% of the largest request


def measure_cpu_s(function, *arguments):
    start_s = time.process_time()
    function(*arguments)
    return time.process_time() - start_s


class CellPeers:
    """One cell and direction, at the voltage of each curve point and at that of the grant."""

    def __init__(self, grid, planning, arrays, demand, grants, cell, direction):
        lv = grid.lv
        buses = slice(*lv.bus_start[cell : cell + 2])
        homes = slice(*lv.connection_start[cell : cell + 2])
        branches, self._home_bus = arrays.network.branches[buses], lv.connection_bus[homes]
        default_band = arrays.default_grants[BAND + direction, cell]
        bands = default_band + POINT_FRACTIONS * (
            arrays.narrowest_bands[direction, cell] - default_band
        )
        bands = np.append(bands, grants[BAND + direction, cell])
        sources_pu = abs(bands) * BAND_UNIT_PU * lv.voltage_ratio[cell]
        self._limit_pu = (planning.voltage_max_pu, planning.voltage_min_pu)[direction]
        self._sign = -1 if direction == EXPORT else 1
        load_w = branches["flow"][:, 0, FIXED_LOAD_W] * (direction == IMPORT)
        home_counts = np.bincount(self._home_bus, minlength=len(branches))
        self._load_va = (
            load_w[0] * (1 + 1j * planning.reactive_ratio) * home_counts / home_counts.sum()
        )
        tree = lv.parent[buses], lv.resistance_pu[buses, 0, 0]
        self._ac_models = [
            BalancedAcModel(*tree, lv.reactance_pu[buses, 0, 0], pu) for pu in sources_pu
        ]

        program, floor_w = (
            TreeProgram(*tree, self._home_bus),
            arrays.default_limits_w[direction, homes],
        )
        self._request_w = np.maximum(floor_w, demand.request_w[direction, homes])
        self._bounds = [
            program.build_bounds(
                floor_w,
                self._request_w,
                branches["rating_va"] - load_w,
                abs(source_pu**2 - self._limit_pu**2) - branches["deviation"][:, 0, direction],
            )
            for source_pu in sources_pu
        ]
        self._highs = create_highs(program, *self._bounds[0])
        self.solve_with_highs()

    def solve_with_highs(self):
        columns = np.arange(self._highs.getNumCol(), dtype=np.int32)
        for lower, upper in self._bounds:
            self._highs.changeColsBounds(len(columns), columns, lower, upper)
            self._highs.run()
            if self._highs.getModelStatus() != highspy.HighsModelStatus.kOptimal:
                raise RuntimeError(f"HiGHS ended with {self._highs.getModelStatus()}")

    def bisect_with_power_flows(self):
        for model in self._ac_models:
            safe_w, unsafe_w = 0.0, self._request_w.max()
            for _ in range(BISECTION_STEP_COUNT):
                limit_w = (safe_w + unsafe_w) / 2
                power_w = np.bincount(
                    self._home_bus, self._request_w.clip(0, limit_w), len(self._load_va)
                )
                voltage_pu, _ = model.solve(self._load_va + self._sign * power_w)
                is_safe = (self._sign * (voltage_pu - self._limit_pu)).min() >= 0
                safe_w, unsafe_w = (limit_w, unsafe_w) if is_safe else (safe_w, limit_w)


def create_highs(program, lower, upper):
    highs, matrix = highspy.Highs(), program.matrix
    highs.setOptionValue("output_flag", False)
    highs.setOptionValue("threads", 1)
    zeros = np.zeros(matrix.shape[0])
    highs.addRows(len(zeros), zeros, zeros, 0, [], [], [])
    highs.addCols(
        len(lower),
        program.costs,
        lower,
        upper,
        matrix.nnz,
        matrix.indptr,
        matrix.indices,
        matrix.data,
    )
    return highs


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--preset", default="ruvela")
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--case", choices=CASES, default="noon")
    parser.add_argument("--policy", default="proportional")
    arguments = parser.parse_args()
    source = open_grid(GridSpec(preset=arguments.preset, seed=arguments.seed, size_skew=1.0))
    grid = source.build(range(len(source.layout.cell_start) - 1))
    planning = Planning(policy=arguments.policy)
    demand = draw_demand(grid.homes, arguments.case, arguments.seed)
    feeder_model, cell_model = build_models(grid, planning)
    limits_w, grants = allocate_hierarchy(feeder_model, cell_model, demand)
    cells = np.arange(grid.cell_count, dtype=np.int32)
    feeders = np.arange(grid.feeder_count, dtype=np.int32)
    curves, factors = (
        np.zeros((len(cells), CURVE_SIZE), np.float32),
        np.ones(len(feeders), np.float32),
    )
    sample = np.random.default_rng(arguments.seed).choice(cells, SAMPLE_COUNT)
    scale = grid.home_count / np.diff(grid.lv.connection_start)[sample].sum()
    peers = [
        CellPeers(grid, planning, cell_model.arrays, demand, grants, cell, direction)
        for cell in sample
        for direction in (EXPORT, IMPORT)
    ]
    network = cell_model.arrays.network
    inputs = (*demand, cell_model.default_limits_w, network.branches, network.connection_bus)
    traffic = np.ones((2 * sum(array.nbytes for array in inputs) + limits_w.nbytes) // 8, np.int64)
    stages = {
        "curves": lambda: measure_cpu_s(cell_model.compute_curves, demand, cells, curves),
        "grants": lambda: measure_cpu_s(feeder_model.allocate, curves, factors, feeders, grants),
        "limits": lambda: measure_cpu_s(cell_model.allocate, demand, grants, cells, limits_w),
        "whole refresh": lambda: measure_cpu_s(
            allocate_hierarchy, feeder_model, cell_model, demand
        ),
        "warm HiGHS": lambda: scale * sum(measure_cpu_s(peer.solve_with_highs) for peer in peers),
        "power-grid-model bisection": lambda: (
            scale * sum(measure_cpu_s(peer.bisect_with_power_flows) for peer in peers)
        ),
        "one evaluate_fit": lambda: measure_cpu_s(cell_model.evaluate_fit, limits_w, grants, cells),
        f"reading {traffic.nbytes / 1e6:.0f} MB": lambda: measure_cpu_s(traffic.sum),
        "build_models": lambda: measure_cpu_s(build_models, grid, planning),
    }
    times_s = np.array([[measure() for measure in stages.values()] for _ in range(5)])
    print("| stage | median core-seconds | range |\n| --- | --- | --- |")
    for name, values in zip(stages, times_s.T, strict=True):
        print(f"| {name} | {np.median(values):.3g} | {values.min():.3g} to {values.max():.3g} |")


if __name__ == "__main__":
    main()
