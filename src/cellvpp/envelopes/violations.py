"""The constraints that uncontrolled power can violate with no device power."""

from collections.abc import Iterator, Sequence
from itertools import product
from typing import Final, Literal, NamedTuple

import numpy as np

from cellvpp.envelopes.safety.defaults import CellArrays, FeederArrays
from cellvpp.envelopes.safety.extremes import Extremes, compute_extremes
from cellvpp.envelopes.safety.grants import BAND_UNIT_PU
from cellvpp.envelopes.safety.network import Network, RecordArray, get_branches
from cellvpp.errors import InputError
from cellvpp.grid.model import Grid
from cellvpp.numerics.arrays import BoolArray, Float64Array, Int32Array

Level = Literal["mv", "lv"]
Kind = Literal["undervoltage", "overvoltage", "overload"]

VOLTAGE: Final = 0
THERMAL: Final = 1

_MASK_BY_KIND: Final[dict[Kind, BoolArray]] = {  # over the last three axes of a `TreeCheck`
    "overvoltage": np.array([[[True, False]], [[False, False]]]),
    "undervoltage": np.array([[[False, True]], [[False, False]]]),
    "overload": np.array([[[False, False]], [[True, True]]]),
}
_MAX_LISTED_COUNT: Final = 10
_TOLERANCE: Final = 5 * BAND_UNIT_PU  # a constraint this near its limit can fail by band rounding


class TreeCheck(NamedTuple):
    """One tree at its defaults. Arrays have shape (buses, VOLTAGE or THERMAL, P, direction)."""

    level: Level
    tree: int  # the local index of the feeder or cell
    branches: RecordArray
    values: Float64Array  # per-unit voltages, and fractions of ratings
    excess: Float64Array  # of the squared value over its limit and relaxation

    @property
    def is_violated(self) -> BoolArray:
        return ~(self.excess <= -_TOLERANCE)  # true for NaN, from a bound that overflows


class Violation(NamedTuple):
    """The violated constraints of one kind in one tree, and the worst of them."""

    level: Level
    tree: int
    bus: int  # counted from the tree's first
    kind: Kind
    value: float  # in per unit, or as a fraction of the rating of the branch to `bus`
    bus_name: str
    is_violated: BoolArray  # as in `TreeCheck`

    def format_value(self) -> str:
        return f"{self.value:.1%}" if self.kind == "overload" else f"{self.value:.3f} pu"

    def describe(self) -> str:
        return f"{self.kind} of {self.format_value()} at {self.bus_name}"


class UnsafeNetworkError(InputError):
    """Uncontrolled power within the planning bounds can break a limit by itself."""

    def __init__(self, violations: Sequence[Violation]) -> None:
        self.violations = violations
        descriptions = [violation.describe() for violation in violations[:_MAX_LISTED_COUNT]]
        if len(violations) > _MAX_LISTED_COUNT:
            descriptions.append(f"and {len(violations) - _MAX_LISTED_COUNT:,} more")
        super().__init__(
            "the network is unsafe at the planning bounds with no controllable power: "
            f"{'; '.join(descriptions)}. Check load_kw, load_diversity_kw and source_voltage_pu"
        )

    def __reduce__(self) -> tuple[type, tuple[Sequence[Violation]]]:
        """Let a process pool return this error, whose `args` hold only the message."""
        return type(self), (self.violations,)


def evaluate_trees(
    feeder_arrays: FeederArrays, cell_arrays: CellArrays, feeders: Int32Array
) -> Iterator[TreeCheck]:
    """Check `feeders` and their cells."""
    mv, lv = feeder_arrays.network, cell_arrays.network
    for feeder in feeders.tolist():
        source_pu = np.sqrt(abs(feeder_arrays.source_squares[:, feeder]))
        extremes = compute_extremes(mv, feeder, feeder_arrays.default_grants, source_pu)
        yield _evaluate_tree("mv", feeder, mv, extremes)
        for cell in range(mv.connection_start[feeder], mv.connection_start[feeder + 1]):
            terminal_pu = abs(cell_arrays.narrowest_bands[:, cell]) * BAND_UNIT_PU
            no_load_pu = terminal_pu * np.sqrt(cell_arrays.squared_ratio[cell])
            extremes = compute_extremes(lv, cell, cell_arrays.default_limits_w, no_load_pu)
            yield _evaluate_tree("lv", cell, lv, extremes)


def _evaluate_tree(level: Level, tree: int, network: Network, extremes: Extremes) -> TreeCheck:
    branches = get_branches(network, tree)
    values = np.stack([extremes.voltage_pu, extremes.loading]).transpose(2, 0, 3, 1)
    excess = values**2 - 1
    excess[:, THERMAL][branches["is_rating_waived"] > 0] = -1
    excess[:, VOLTAGE] = extremes.deviation.transpose(1, 2, 0) - extremes.headroom
    excess[:, VOLTAGE] -= branches["relaxation"]
    return TreeCheck(level, tree, branches, values, excess)


def list_violations(checks: Sequence[TreeCheck], grid: Grid) -> list[Violation]:
    violations = []
    for check, (kind, is_of_kind) in product(checks, _MASK_BY_KIND.items()):
        level, tree, is_violated = check.level, check.tree, check.is_violated & is_of_kind
        if is_violated.any():
            worst = np.where(is_violated, check.excess, -np.inf).argmax()
            bus, value = int(worst) // is_violated[0].size, float(check.values.flat[worst])
            name = (
                f"cell {grid.ids.cells[tree]}"
                if level == "lv"
                else f"feeder {grid.ids.feeders[tree]}"
            )
            violations.append(
                Violation(level, tree, bus, kind, value, f"bus {bus} of {name}", is_violated)
            )
    return violations
