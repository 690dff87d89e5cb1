"""The envelopes that homes hold under the running hierarchy, against three other kinds of limit.

Run: python -m checks.envelopes.quality [--live --preset city]
"""

import argparse
from collections import defaultdict
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from cellvpp.audit.records import FeederSample
from cellvpp.grid.source import open_grid
from cellvpp.model.build.assembly import build_models
from cellvpp.numerics.arrays import BATTERY, EV_CHARGER, EXPORT, SOLAR
from cellvpp.simulator.virtual.run import run_virtual
from checks.reference.central_lp import solve_central_lp
from checks.reference.released_capacity import compute_true_demand, find_equal_limits
from checks.workloads.quality_runs import create_scenario, require_no_violation, run_live

FIXED_LIMIT_W = 1500
DURATION_S = 60
SAMPLED_FEEDER_COUNT = 9
REFERENCE = "central LP"


class Totals(NamedTuple):
    """Sums over one feeder's homes. Each field has one value per direction."""

    released_w: np.ndarray
    optimal_w: np.ndarray
    solar_w: np.ndarray  # curtailed and available
    claimant_count: np.ndarray  # homes that request more than their default
    served: np.ndarray  # of each claimant's limit over its request
    served_squares: np.ndarray
    at_default_count: np.ndarray


def sample_feeders(scenario, is_live):
    """Return the true state of the sampled feeders at the end of an audited run.

    Its leases keep to the planning bounds, as the central LP does.
    """
    scenario = replace(scenario, planning=replace(scenario.planning, measured_state=False))
    with TemporaryDirectory() as directory:
        records = (
            run_live(scenario, Path(directory))
            if is_live
            else run_virtual(scenario, None, lambda _: None)
        )
    require_no_violation(records)
    return records.list_field_records(FeederSample)


def compare_limits(sample, scenario):
    """Yield the name and the `Totals` of each kind of limit, on the requests in `sample`."""
    grid = open_grid(scenario.grid).build(range(sample.feeder, sample.feeder + 1))
    models, demand = build_models(grid, scenario.planning), compute_true_demand(sample)
    request_w, default_w = demand.request_w, models[1].default_limits_w
    optimum_w = solve_central_lp(grid, scenario.planning, demand, 0, models)
    is_claimant = request_w > default_w
    # A home fills its battery and its vehicle before it curtails.
    solar_w = sample.maximum_w[SOLAR].astype(int)
    surplus_w = solar_w + sample.minimum_w[BATTERY] + sample.minimum_w[EV_CHARGER] - sample.load_w
    for name, limits_w in {
        REFERENCE: optimum_w,
        "equal limit per feeder": find_equal_limits(models, request_w),
        "fixed 1.5 kW": np.full_like(request_w, FIXED_LIMIT_W),
        f"cellvpp, `{scenario.planning.policy}`": sample.limits_w,
    }.items():
        usable_w = np.minimum(limits_w, request_w)
        served = is_claimant * usable_w / request_w.clip(min=1)
        curtailed_w = (surplus_w - limits_w[EXPORT]).clip(min=0)
        columns = (
            *(usable_w, np.minimum(optimum_w, request_w), [curtailed_w, solar_w]),
            *(is_claimant, served, served**2, is_claimant & (usable_w < default_w + 1)),
        )
        yield name, Totals(*np.sum(columns, axis=2))


def format_row(name, feeder_totals):
    total = Totals(*np.sum(feeder_totals, axis=0))
    worst = np.min([each.released_w / each.optimal_w for each in feeder_totals], axis=0)
    jain_index = total.served**2 / (total.claimant_count * total.served_squares)
    columns = [
        name,
        *(
            f"{released_w / 1e6:.0f} MW, {released_w / optimal_w:.1%} ({share:.1%})"
            for released_w, optimal_w, share in zip(*total[:2], worst, strict=True)
        ),
        f"{total.solar_w[0] / max(total.solar_w[1], 1):.1%}",
        " / ".join(f"{value:.3f}" for value in jain_index),
        " / ".join(f"{value:.1%}" for value in total.at_default_count / total.claimant_count),
    ]
    return f"| {' | '.join(columns)} |"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[901, 902, 903])
    parser.add_argument("--times", nargs="+", default=["12:00", "19:00"])
    parser.add_argument("--policies", nargs="+", default=["proportional", "max-total"])
    parser.add_argument("--preset", default="town")
    parser.add_argument("--live", action="store_true", help="real processes, not virtual time")
    arguments = parser.parse_args()
    sampling = {
        "sampled_feeders": list(range(SAMPLED_FEEDER_COUNT)),
        "feeder_sample_stride": DURATION_S // 4,
    }
    for start_time in arguments.times:
        rows = {}
        for policy in arguments.policies:
            policy_rows = defaultdict(list)
            for seed in arguments.seeds:
                scenario = create_scenario(
                    seed, start_time, DURATION_S, arguments.preset, policy, **sampling
                )
                for sample in sample_feeders(scenario, arguments.live):
                    for name, totals in compare_limits(sample, scenario):
                        policy_rows[name].append(totals)
            rows = policy_rows | rows
        print(
            f"\n| {start_time} | export, share of LP (worst feeder) | import | solar curtailed "
            "| Jain's index, export / import | left at the default, export / import |"
        )
        print("| --- " * 6 + "|")
        print("\n".join(format_row(*row) for row in rows.items()), flush=True)


if __name__ == "__main__":
    main()
