"""The notes and the refusal of an import, with the user's names."""

from collections.abc import Sequence
from typing import Final

import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.violations import Violation
from cellvpp.envelopes.withholding import Withholding
from cellvpp.grid.importers.connections import Connections
from cellvpp.grid.importers.network import Findings, Network
from cellvpp.grid.importers.refusal import MAX_NAME_COUNT
from cellvpp.grid.stored import StoredGrid
from cellvpp.model.build.load_assumptions import LoadAssumption, assume_load

_BOUND_HINT: Final = (
    "State a measured bound with --fit-load or --load-kw "
    "(planning.load_kw and planning.load_diversity_kw in a scenario)"
)
_LARGE_LOAD_HINT: Final = "Check the load bound, and any load or device too large for a home"

_SUGGESTED_HEADROOM_PU: Final = 0.01  # what a suggested source voltage leaves for export


def name_violations(violations: Sequence[Violation], source: StoredGrid) -> tuple[Violation, ...]:
    def name_violation(violation: Violation) -> Violation:
        forest, names = source.grid.mv, source.names.mv_buses
        if violation.level == "lv":
            forest, names = source.grid.lv, source.names.lv_buses
        bus_name = names[forest.bus_start[violation.tree] + violation.bus]
        return violation._replace(bus_name=str(bus_name))

    return tuple(map(name_violation, violations))


def group_violations(violations: Sequence[Violation], source: StoredGrid) -> Findings:
    """Group the buses by kind of violation, the worst first."""
    findings = Findings()
    for each in sorted(name_violations(violations, source), key=lambda each: -abs(each.value - 1)):
        relation = "of the branch to" if each.kind == "overload" else "at"
        findings.add(f"{each.kind} {relation} bus", f"{each.bus_name} ({each.format_value()})")
    return findings


def list_withholding_notes(
    withholding: Withholding, source: StoredGrid, planning: Planning
) -> list[str]:
    if not withholding.violations:
        return []
    export_count, import_count = (~withholding.is_allowed).sum(axis=1)
    causes = group_violations(withholding.violations, source).format_lines(MAX_NAME_COUNT)
    hint = _BOUND_HINT if assume_load(planning).covers_file_loads else _LARGE_LOAD_HINT
    scope = " without measurements" * planning.measured_state
    return [
        f"withheld: {export_count:,} of {source.grid.home_count:,} homes get no export and "
        f"{import_count:,} get no import{scope}, because uncontrolled power alone can cause "
        f"{'; '.join(causes)}. No home gets a default that would worsen that. {hint}",
        *_suggest_source_voltage(withholding.violations, source, planning),
    ]


def list_refusal_hints(
    violations: Sequence[Violation], source: StoredGrid, load: LoadAssumption
) -> list[str]:
    return [
        f"This assumes that {load.describe_bound()}. Check --load-kw, "
        "--source-voltage-pu and --no-thermal-limits (the [planning] table in a scenario).",
        *_suggest_source_voltage(violations, source, load.planning),
    ]


def _suggest_source_voltage(
    violations: Sequence[Violation], source: StoredGrid, planning: Planning
) -> list[str]:
    if any(each.kind != "overvoltage" for each in violations):
        return []
    highest_pu = max(each.value for each in violations)
    min_pu, max_pu = planning.get_source_range_pu(source.grid.source_voltage_pu.tolist())
    fitting_pu = max_pu * planning.voltage_max_pu / highest_pu
    suggested_pu = round(fitting_pu - _SUGGESTED_HEADROOM_PU, 2)
    return [
        f"The source is at {max_pu:.3f} pu, and must be under about {fitting_pu:.3f} pu. "
        "If it can be lowered, set "
        f"--source-voltage-pu {min(min_pu, suggested_pu):.4g} {suggested_pu:.4g}"
    ]


def list_notes(
    network: Network, connections: Connections, load: LoadAssumption, source: StoredGrid
) -> list[str]:
    planning = load.planning
    grid, default_v = source.grid, planning.nominal_voltage_v
    nominal_v = [grid.supplies.get_nominal_voltage_v(i, default_v) for i in range(grid.cell_count)]
    nominal_text = " or ".join(f"{voltage_v:g}" for voltage_v in sorted(set(nominal_v)))
    source_min_pu, source_max_pu = planning.get_source_range_pu(
        source.grid.source_voltage_pu.tolist()
    )
    no_load_v = np.sort(nominal_v * grid.lv.voltage_ratio)
    assumptions = [
        f"voltage limits {planning.voltage_min_pu:g} to {planning.voltage_max_pu:g} pu of "
        f"{nominal_text} V; thermal limits {'on' if planning.thermal_limits else 'off'}",
        f"source voltage {source_min_pu:.4f} to {source_max_pu:.4f} pu of its own base, so "
        f"{source_min_pu * no_load_v[0]:.1f} to {source_max_pu * no_load_v[-1]:.1f} V at no load",
        load.describe_bound(),
        f"{planning.policy} policy; defaults, at unity power factor, of up to "
        f"{planning.default_export_kw:g} kW export and {planning.default_import_kw:g} kW import",
        *network.assumptions.format_lines(MAX_NAME_COUNT),
        *connections.assumptions.format_lines(MAX_NAME_COUNT),
    ]
    warnings = network.warnings.format_lines() + connections.warnings.format_lines()
    return [f"assumed: {line}" for line in assumptions] + [f"warning: {line}" for line in warnings]
