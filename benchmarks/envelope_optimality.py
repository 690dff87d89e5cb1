"""The static hierarchy against the central LP: python -m benchmarks.envelope_optimality"""

import argparse
from itertools import product
from typing import get_args

import numpy as np

from cellvpp.arrays import EXPORT
from cellvpp.envelopes.models import allocate_hierarchy
from cellvpp.envelopes.planning import Planning, Policy
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.assembly import build_models
from checks.reference.central_lp import solve_central_lp
from checks.workloads.envelope_demand import CASES, draw_demand

FIXED_LIMIT_W = 1500


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--feeders", type=int, default=12)
    arguments = parser.parse_args()
    feeders = range(arguments.feeders)
    grid = open_grid(GridSpec(preset="ruvela", seed=arguments.seed, size_skew=1.0)).build(feeders)
    first_homes = grid.lv.connection_start[grid.mv.connection_start[:-1]]
    print(
        "| policy | demand | export (worst feeder) | import (worst feeder) | over a 1.5 kW limit |"
    )
    print("| --- | --- | --- | --- | --- |")
    for policy, case in product(get_args(Policy), CASES):
        planning, demand = Planning(policy=policy), draw_demand(grid.homes, case, arguments.seed)
        models = build_models(grid, planning)
        totals_w = np.add.reduceat(allocate_hierarchy(*models, demand)[0], first_homes, axis=1)
        optima_w = [
            solve_central_lp(grid, planning, demand, each, models).sum(1) for each in feeders
        ]
        shares = [
            f"{total_w.sum() / optimum_w.sum():.1%} ({(total_w / optimum_w).min():.1%})"
            for total_w, optimum_w in zip(totals_w, np.transpose(optima_w), strict=True)
        ]
        gain = totals_w[EXPORT].sum() / demand.request_w[EXPORT].clip(0, FIXED_LIMIT_W).sum()
        gain_text = f"{gain:.1f}x" if case == "noon" else ""
        print(f"| {policy} | {case} | {' | '.join(shares)} | {gain_text} |", flush=True)


if __name__ == "__main__":
    main()
