"""Check boxes that a three-phase cluster admits.

    python -m checks.envelopes.ac_admitted [NETWORK ...]

Random boxes are scaled up until they only just fit. Hill climbs that are longer than those of
the calibration, and have another seed, add the hardest boxes. All are solved in the user's file.
"""

import argparse
import sys
from itertools import product

import numpy as np
from msgspec.structs import replace

from cellvpp.arrays import MAX_HOUSEHOLD_POWER_W
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.assembly import build_models
from cellvpp.model.build.calibration import Calibration
from cellvpp.model.build.network_import import import_cluster_grid
from checks.reference.ac_corners import find_extremes
from checks.reference.ac_solvers import PandapowerSolver, open_solver
from checks.workloads.public_networks import OPENDSS_PATHS, SOURCE_VOLTAGES_PU, export_network


def evaluate_fit(models, limits_w):
    """Return whether one feeder can grant what `limits_w` need."""
    feeder_model, cell_model = models
    cells = np.arange(cell_model.default_grants.shape[1], dtype=np.int32)
    grants = cell_model.compute_least_grants(limits_w, cells).astype(np.int32)
    return feeder_model.evaluate_fit(grants, np.ones(1, np.float32), np.zeros(1, np.int32))[0]


def draw_admitted_box(grid, models, rng):
    """Give random limits to a random share of the homes of random phases, in each direction."""
    shape = (2, grid.home_count)
    is_used = rng.random(shape) < grid.home_count ** -rng.random((2, 1))
    is_used &= (rng.random((2, 8)) < 0.7)[:, grid.lv.connection_phases]
    is_used &= models[1].withholding.is_allowed
    weights = is_used * rng.random(shape) ** rng.uniform(0, 2)

    def scale_box(scale_w):
        return (scale_w * weights).clip(0, MAX_HOUSEHOLD_POWER_W).astype(np.int32)

    scale_w = 0
    for step_w in 2 ** np.arange(17)[::-1]:
        scale_w += step_w * evaluate_fit(models, scale_box(scale_w + step_w))
    return scale_box(scale_w)


def climb_admitted_boxes(grid, planning, models, climb_count, step_count):
    """Return the boxes of a grid's only cell that need the most margin."""
    terminal_pu = np.sqrt(abs(models[0].arrays.source_squares[:, 0]))
    search = Calibration(grid.lv, planning, models[1], 0, terminal_pu, seed=1)
    boxes_w = []
    for direction in climb_count * [0, 1]:
        box_w = search.find_worst_box(direction, step_count).limits_w
        while not evaluate_fit(models, box_w):
            box_w = (0.99 * box_w).astype(np.int32)
        boxes_w.append(box_w)
    return boxes_w


def check_admitted_boxes(path, planning, random_count, climb_count, step_count):
    """Return the AC extremes of each box, of shape (boxes, 3), with the source at its limits."""
    spec = GridSpec(network=str(path), skip_invalid_cells=True)
    source, planning, *_ = import_cluster_grid(path, spec, planning)
    grid, rng = source.grid, np.random.default_rng(1)
    models = build_models(grid, planning)
    boxes_w = [draw_admitted_box(grid, models, rng) for _ in range(random_count)]
    boxes_w += climb_admitted_boxes(grid, planning, models, climb_count, step_count)
    band_pu = grid.source_voltage_pu[0] + planning.source_tolerance_pu * np.array([-1, 1])
    planning = replace(planning, source_voltage_pu=planning.source_voltage_pu or tuple(band_pu))
    solver = open_solver(path, source.names.homes.tolist())
    # Sensitivities take minutes in pandapower, so there all boxes use those of the last one.
    harm_cache = {} if isinstance(solver, PandapowerSolver) else None
    return np.array(
        [find_extremes(solver, *box_w, planning, 8, harm_cache) for box_w in reversed(boxes_w)]
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("networks", nargs="*", default=list(OPENDSS_PATHS))
    parser.add_argument("--boxes", type=int, default=20)
    parser.add_argument("--climbs", type=int, default=3, help="per direction")
    parser.add_argument("--steps", type=int, default=400, help="per climb")
    parser.add_argument("--thermal", nargs="+", choices=("on", "off"), default=("on", "off"))
    arguments = parser.parse_args()
    print("| network | thermal | min pu | max pu | max loading | unsafe boxes |")
    print("| --- | --- | --- | --- | --- | --- |")
    counts, is_safe = (arguments.boxes, arguments.climbs, arguments.steps), True
    for name, thermal in product(arguments.networks, arguments.thermal):
        planning = Planning(
            thermal_limits=thermal == "on", source_voltage_pu=SOURCE_VOLTAGES_PU.get(name)
        )
        path = export_network(name, "build/networks")
        low_pu, high_pu, loading = check_admitted_boxes(path, planning, *counts).T
        is_unsafe = (low_pu < planning.voltage_min_pu) | (high_pu > planning.voltage_max_pu)
        is_safe &= not is_unsafe.any()
        print(
            f"| {name} | {thermal} | {low_pu.min():.4f} | {high_pu.max():.4f} "
            f"| {loading.max():.1%} | {is_unsafe.sum()} of {len(is_unsafe)} |",
            flush=True,
        )
    sys.exit(not is_safe)


if __name__ == "__main__":
    main()
