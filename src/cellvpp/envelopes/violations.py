"""The refusal of a network that is unsafe before any dispatch."""

from collections.abc import Iterator
from typing import Final, Literal, NamedTuple

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, Int32Array
from cellvpp.envelopes.cell_kernels import CellArrays
from cellvpp.envelopes.extremes import Extremes, compute_extremes
from cellvpp.envelopes.feeder_kernels import FeederArrays
from cellvpp.envelopes.grants import BAND_UNIT_PU
from cellvpp.envelopes.network import Network
from cellvpp.errors import InputError
from cellvpp.grid.model import Grid

Level = Literal["mv", "lv"]

_MAX_LISTED_COUNT: Final = 10


class Violation(NamedTuple):
    """The worst bus of one tree for one kind of limit."""

    level: Level
    tree: int  # the local index of the feeder or cell
    bus: int  # counted from the tree's first
    kind: Literal["undervoltage", "overvoltage", "overload"]
    value: float  # in per unit, or as a fraction of the rating of the branch to `bus`


class UnsafeNetworkError(InputError):
    """Uncontrolled power within the planning bounds can break a limit by itself."""

    def __init__(self, violations: list[Violation], grid: Grid) -> None:
        self.violations = violations
        descriptions = [
            _describe_violation(violation, grid) for violation in violations[:_MAX_LISTED_COUNT]
        ]
        if len(violations) > _MAX_LISTED_COUNT:
            descriptions.append(f"and {len(violations) - _MAX_LISTED_COUNT:,} more")
        super().__init__(
            "the network is unsafe at the planning bounds with no controllable power: "
            f"{'; '.join(descriptions)}. Check load_kw, load_diversity_kw and source_voltage_pu"
        )


def _describe_violation(violation: Violation, grid: Grid) -> str:
    level, tree, bus, kind, value = violation
    name = (
        f"cell {grid.first_cell + tree}" if level == "lv" else f"feeder {grid.first_feeder + tree}"
    )
    amount = f"{value:.1%} of the rating" if kind == "overload" else f"{value:.4f} pu"
    return f"{kind} of {amount} at bus {bus} of {name}"


def list_violations(
    feeder_arrays: FeederArrays, cell_arrays: CellArrays, feeders: Int32Array
) -> list[Violation]:
    """List what the defaults violate on `feeders` and in their cells."""
    mv, lv = feeder_arrays.network, cell_arrays.network
    violations: list[Violation] = []
    for feeder in feeders.tolist():
        source_pu = np.sqrt(abs(feeder_arrays.source_squares[:, feeder]))
        extremes = compute_extremes(mv, feeder, feeder_arrays.default_grants, source_pu)
        violations += _find_worst_buses("mv", feeder, mv, extremes)
        for cell in range(mv.connection_start[feeder], mv.connection_start[feeder + 1]):
            terminal_pu = abs(cell_arrays.narrowest_bands[:, cell]) * BAND_UNIT_PU
            no_load_pu = terminal_pu * np.sqrt(cell_arrays.squared_ratio[cell])
            extremes = compute_extremes(lv, cell, cell_arrays.default_limits_w, no_load_pu)
            violations += _find_worst_buses("lv", cell, lv, extremes)
    return violations


def _find_worst_buses(
    level: Level, tree: int, network: Network, extremes: Extremes
) -> Iterator[Violation]:
    highest_pu = extremes.voltage_pu[EXPORT].max(axis=1)
    lowest_pu = extremes.voltage_pu[IMPORT].min(axis=1)
    loading = extremes.loading.max(axis=(0, 2))
    if highest_pu.max() ** 2 > network.max_squared_pu:
        yield Violation(
            level, tree, int(highest_pu.argmax()), "overvoltage", float(highest_pu.max())
        )
    if lowest_pu.min() ** 2 < network.min_squared_pu:
        yield Violation(
            level, tree, int(lowest_pu.argmin()), "undervoltage", float(lowest_pu.min())
        )
    if loading.max() > 1.0:
        yield Violation(level, tree, int(loading.argmax()), "overload", float(loading.max()))
