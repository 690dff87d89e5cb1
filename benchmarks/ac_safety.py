"""Check envelopes on public networks in AC: python -m benchmarks.ac_safety [NETWORK ...]

Prints a Markdown table, and exits with 1 if devices can cause or worsen a violation.
"""

import argparse
import sys
from itertools import product
from pathlib import Path
from typing import get_args

import msgspec

from cellvpp.envelopes.planning import Policy
from cellvpp.envelopes.study import DEFAULT_PLANNING, study_network
from cellvpp.errors import InputError
from checks.reference.ac_corners import get_limits_w, measure_excess
from checks.reference.ac_optimum import find_widest_box_w
from checks.reference.ac_solvers import open_solver
from checks.workloads.public_networks import DEFAULT_NAMES, SOURCE_VOLTAGES_PU, export_network

HEADER = """\
| network | policy | thermal | export kW | import kW | min pu | max pu | max loading | of LP |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |"""


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("networks", nargs="*", default=DEFAULT_NAMES, help="names or files")
    parser.add_argument("--policy", nargs="+", default=get_args(Policy))
    parser.add_argument("--request-kw", type=float, default=10.0)
    parser.add_argument("--load-kw", type=float, help="default: the bound with diversity")
    parser.add_argument(
        "--max-corners",
        type=int,
        help="per side and linearisation; default: all in OpenDSS, 6 in pandapower",
    )
    parser.add_argument("--thermal", nargs="+", choices=("on", "off"), default=("on", "off"))
    parser.add_argument("--lp", action="store_true", help="compare max-total with the tuned LP")
    parser.add_argument("--network-directory", default="build/networks")
    return parser.parse_args()


def check_network(name, arguments):
    """Print one row per case, and return whether all are safe."""
    path = name if Path(name).exists() else export_network(name, arguments.network_directory)
    load_bound = (
        {}
        if arguments.load_kw is None
        else {"load_kw": arguments.load_kw, "load_diversity_kw": 0.0}
    )
    request = {"export_kw": arguments.request_kw, "import_kw": arguments.request_kw}
    solvers, is_safe = {}, True
    for policy, thermal in product(arguments.policy, arguments.thermal):
        label = f"| {name} | {policy} | {thermal}"
        planning = msgspec.structs.replace(
            DEFAULT_PLANNING,
            source_tolerance_pu=0.0,
            policy=policy,
            thermal_limits=thermal == "on",
            source_voltage_pu=SOURCE_VOLTAGES_PU.get(name),
            **load_bound,
        )
        try:
            study = study_network(path, planning=planning, skip_invalid_cells=True, **request)
        except InputError as error:
            print(f"{label} | refused: {' '.join(str(error).split())[:200]} |", flush=True)
            continue
        if not get_limits_w(study).any():
            print(f"{label} | 0 | 0 | all withheld |", flush=True)
            continue
        points = tuple(envelope.connection_point for envelope in study.envelopes)
        if points not in solvers:
            solvers[points] = open_solver(path, points)
        is_safe &= check_case(label, solvers[points], study, arguments)
    return is_safe


def check_case(label, solver, study, arguments):
    planning, corner_count = study.planning, arguments.max_corners or solver.default_corner_count
    (low_pu, high_pu, loading), excess = measure_excess(solver, study, corner_count)
    export_kw = sum(envelope.export_limit_kw for envelope in study.envelopes)
    import_kw = sum(envelope.import_limit_kw for envelope in study.envelopes)
    share = ""
    if arguments.lp and planning.policy == "max-total" and not planning.thermal_limits:
        widest_w = find_widest_box_w(
            solver,
            study.source.grid,
            1000 * arguments.request_kw,
            planning,
            corner_count,
        )
        share = f"{1000 * (export_kw + import_kw) / widest_w:.1%}"
    is_safe = excess <= 0
    print(
        f"{label} | {export_kw:,.0f} | {import_kw:,.0f} | {low_pu:.4f} | {high_pu:.4f} "
        f"| {loading:.0%} | {share} |{'' if is_safe else f' UNSAFE by {excess:.4f}'}",
        flush=True,
    )
    return is_safe


def main():
    arguments = parse_arguments()
    print(HEADER)
    results = [check_network(name, arguments) for name in arguments.networks]
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
