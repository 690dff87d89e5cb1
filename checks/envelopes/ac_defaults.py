"""Solve a cluster's defaults in the user's file: python -m checks.envelopes.ac_defaults

Every home has solar, a battery and an EV charger. It exits with 1 if the defaults take a voltage
beyond both its limit and 0.002 pu more than the worst case of zero limits.
"""

import sys
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from cellvpp.envelopes.planning import Planning
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.assembly import build_models
from cellvpp.model.build.network_import import import_cluster_grid
from checks.reference.ac_corners import LOAD_ONLY_ALLOWANCE_PU, find_extremes
from checks.reference.ac_solvers import open_solver
from checks.workloads.public_networks import OPENDSS_PATHS, export_without_large_loads


def check_defaults(path, planning):
    """Return the defaults and their AC extremes, with the source at its limits."""
    devices = {f"{kind}_penetration": 1.0 for kind in ("solar", "battery", "ev")}
    spec = GridSpec(network=str(path), skip_invalid_cells=True, **devices)
    source, planning, *_ = import_cluster_grid(path, spec, planning)
    defaults_w = build_models(source.grid, planning)[1].default_limits_w
    band_pu = planning.get_source_range_pu(source.grid.source_voltage_pu.tolist())
    solver, planning = (
        open_solver(path, source.names.homes.tolist()),
        replace(planning, source_voltage_pu=band_pu),
    )
    return defaults_w, find_extremes(solver, *defaults_w, planning, 8)


def main():
    print("| network | mean export W | mean import W | min pu | max pu |\n" + "| --- " * 5 + "|")
    planning, is_safe = Planning(load_kw=0.5, load_diversity_kw=2.0), True
    Path("build/networks").mkdir(parents=True, exist_ok=True)
    for name in OPENDSS_PATHS:
        path = export_without_large_loads(name, "build/networks")
        defaults_w, (low_pu, high_pu, _) = check_defaults(path, planning)
        _, alone = check_defaults(path, replace(planning, default_export_kw=0, default_import_kw=0))
        is_safe &= low_pu >= min(planning.voltage_min_pu, alone[0] - LOAD_ONLY_ALLOWANCE_PU)
        is_safe &= high_pu <= max(planning.voltage_max_pu, alone[1] + LOAD_ONLY_ALLOWANCE_PU)
        export_w, import_w = np.mean(defaults_w, axis=1)
        print(f"| {name} | {export_w:.0f} | {import_w:.0f} | {low_pu:.4f} | {high_pu:.4f} |")
    sys.exit(not is_safe)


if __name__ == "__main__":
    main()
