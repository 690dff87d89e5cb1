"""Names the constraint that keeps each home under its request."""

from collections.abc import Iterable, Iterator, Mapping
from functools import cache
from typing import Final

import numpy as np

from cellvpp.arrays import EXPORT, Float64Array, Int32Array
from cellvpp.envelopes.allocation.cells import CellArrays
from cellvpp.envelopes.allocation.feeders import FeederArrays
from cellvpp.envelopes.safety.extremes import compute_extremes
from cellvpp.envelopes.safety.grants import BAND, Demand, get_voltage_band_pu
from cellvpp.envelopes.safety.network import PHASE_SHARE, get_branches
from cellvpp.envelopes.safety.paths import compute_sensitivity_row, trace_path
from cellvpp.envelopes.withholding import Withholding
from cellvpp.grid.model import Grid
from cellvpp.grid.names import append_name, get_stored_name

_DIRECTION_NAMES: Final = ("export", "import")
_VOLTAGE_NAMES: Final = ("maximum voltage", "minimum voltage")
_MAX_CANDIDATE_COUNT: Final = 32  # per kind and direction; bounds the time for a large cell
_TOLERANCE: Final = 0.01  # of a constraint's capacity: the slack that allocation may leave on it

# A constraint's name, and the fraction of its slack that one more watt uses, shape (2, homes).
_Candidate = tuple[str, Float64Array]


def describe_binding_constraints(
    arrays: CellArrays,
    withholding: Withholding,
    demand: Demand,
    limits_w: Int32Array,
    grants: Int32Array,
    cell: int,
    grid: Grid,
    ceilings_w: Mapping[str, Int32Array],
    budget_causes: tuple[str, str],
) -> list[str]:
    """Name, for each curtailed direction of each home, the first limit that growth would reach."""
    homes = slice(*arrays.network.connection_start[cell : cell + 2])
    is_curtailed = limits_w[:, homes] < demand.request_w[:, homes]
    slack_w = (1 + _TOLERANCE) * grants[:BAND, cell] - limits_w[:, homes].sum(axis=1)
    budget_rate = np.ones(is_curtailed.shape) / np.maximum(slack_w, 1.0)[:, None]
    candidates = [
        (cause or "the feeder's budget for the cell", budget_rate * mask[:, None])
        for cause, mask in zip(budget_causes, np.eye(2), strict=True)
    ]
    if is_curtailed.any():
        candidates += _list_candidates(arrays, limits_w, grants, cell, grid)
    binding = np.argmax([rate for _, rate in candidates], axis=0)
    violations, cause = withholding.select_homes(homes)
    binding = np.where(cause < 0, binding, len(candidates) + cause)
    names = [name for name, _ in candidates]
    names += [f"withheld, assumed load alone can cause {each.describe()}" for each in violations]
    for name, ceiling_w in ceilings_w.items():
        binding[limits_w[:, homes] >= ceiling_w[:, homes]] = len(names)
        names.append(name)

    @cache
    def format_label(*indices: int) -> str:
        """Take a candidate index for each direction, or -1 if it is not curtailed."""
        return join_causes(names[index] * (index >= 0) for index in indices) or "request"

    return list(map(format_label, *np.where(is_curtailed, binding, -1).tolist()))


def join_causes(causes: Iterable[str]) -> str:
    """Format a cause for each direction, and omit the empty ones."""
    pairs = zip(_DIRECTION_NAMES, causes, strict=True)
    return "; ".join(f"{direction}: {cause}" for direction, cause in pairs if cause)


def describe_full_branches(
    arrays: FeederArrays, grants: Int32Array, tree: int, grid: Grid
) -> list[tuple[str, str]]:
    """Name the nearest MV branch above each cell that `grants` fill, per direction, or else ""."""
    network, branches = arrays.network, get_branches(arrays.network, tree)
    source_pu = np.sqrt(abs(arrays.source_squares[:, tree]))
    loading = compute_extremes(network, tree, grants, source_pu).loading.max(axis=2)
    names = [("", "")] * (len(branches) + 1)
    for bus, parent in enumerate(branches["parent"].tolist()):
        export_name, import_name = (
            f"rating of {_describe_mv_branch(grid, tree, bus)}"
            if value > 1 - 2 * _TOLERANCE
            else name
            for value, name in zip(loading[:, bus].tolist(), names[parent], strict=True)
        )
        names[bus] = export_name, import_name
    cells = slice(*network.connection_start[tree : tree + 2])
    return [names[bus] for bus in network.connection_bus[cells]]


def _describe_mv_branch(grid: Grid, tree: int, bus: int) -> str:
    name = get_stored_name(grid.names.mv_branches, grid.mv.bus_start[tree] + bus)
    return append_name(f"the branch to {grid.get_mv_bus_name(tree, bus)}", name)


def _list_candidates(
    arrays: CellArrays,
    limits_w: Int32Array,
    grants: Int32Array,
    cell: int,
    grid: Grid,
) -> Iterator[_Candidate]:
    network = arrays.network
    branches = get_branches(network, cell)
    homes = slice(*network.connection_start[cell : cell + 2])
    no_load_pu = np.sqrt(arrays.squared_ratio[cell]) * np.flip(get_voltage_band_pu(grants, cell))
    _, loading, deviation, headroom = compute_extremes(network, cell, limits_w, no_load_pu)
    headroom = abs(headroom) + 1e-9
    suffixes = [" on phase A", " on phase B", " on phase C"] if loading.shape[2] > 1 else [""]
    for direction in range(2):
        usage = deviation[direction] * branches["is_leaf"][:, None] / headroom[direction]
        signs = np.array([[2.0], [-2.0]]) * (1 if direction == EXPORT else -1)
        for bus, phase, slack in _list_most_used(usage):
            sensitivity = signs * compute_sensitivity_row(network, cell, bus)[phase].real
            name = f"{_VOLTAGE_NAMES[direction]} at {grid.get_bus_name(cell, bus)}{suffixes[phase]}"
            yield name, sensitivity / (slack * headroom[direction])
        for bus, phase, slack in _list_most_used(loading[direction]):
            path, junctions = trace_path(branches["parent"].astype(np.int32), bus)
            is_below = junctions[network.connection_bus[homes]] == len(path) - 1
            share = is_below * PHASE_SHARE[network.connection_set[homes], phase]
            name = f"rating of {grid.describe_branch(cell, bus)}{suffixes[phase]}"
            yield name, np.outer(np.eye(2)[direction], share) / (slack * branches["rating_va"][bus])


def _list_most_used(usage: Float64Array) -> Iterator[tuple[int, int, float]]:
    """Yield the bus, phase and relative slack of the nearly full entries of `usage`, (buses, P)."""
    for index in np.argsort(-usage, axis=None)[:_MAX_CANDIDATE_COUNT].tolist():
        bus, phase = divmod(index, usage.shape[1])
        if usage[bus, phase] > 0.9:
            yield bus, phase, max(1.0 - usage[bus, phase], 0.0) + _TOLERANCE
