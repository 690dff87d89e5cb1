"""Checks a box on the recorded network, over the planning bounds of load and source.

Homes at the upper end have no load, and the others draw the bound B(n), which is concave. The k-th
home, counted from its cell's weakest, draws B(k) - B(k - 1), which keeps every subset of the cell
within the bound. All cells are checked at once, so each is relieved at its MV terminal down to its
share of the feeder's bound.

Solar that covers its own home's load shows in none of those cases. So the upper limit is also
checked with every home at the upper end, under several uniform loads. Volt-var curves are settled
in each case.
"""

from collections.abc import Iterator
from functools import partial
from itertools import pairwise, product
from typing import Final

import numpy as np

from cellvpp.audit.network.box import ALL_BITS, Box
from cellvpp.audit.network.conditions import Conditions
from cellvpp.audit.network.corner_screen import Cases, CornerScreen
from cellvpp.audit.network.curves import settle_curves
from cellvpp.audit.network.feeder import FEEDER_RATING, UPPER_VOLTAGE, Failure, Feeder
from cellvpp.audit.network.screen import ScreenLimits
from cellvpp.audit.power_flow import MAXIMUM, MINIMUM, Injections, PowerFlow
from cellvpp.audit.sweeps import ComplexArray
from cellvpp.audit.voltage import NetworkLimits
from cellvpp.grid.model import Grid
from cellvpp.numerics.arrays import BoolArray, Float32Array, Int64Array

_UNIFORM_LOAD_FRACTIONS: Final = (0.125, 0.25, 0.5, 1.0)  # of the feeder's bound; the last is 1


def check_default_box(
    feeder: Feeder, limits: NetworkLimits, box: Box, box_name: str
) -> Iterator[Failure | None]:
    """Yield each kind's first failure, and None to pause."""
    context, failed_kinds = f"in the worst case of the {box_name}", set()
    limit_values = np.where(feeder.is_voltage, feeder.get_voltage_limits_pu(limits.normal), 1)
    cases = list(iterate_planning_cases(feeder, limits, box))
    suspects = _screen_cases(feeder, limits, box, cases)
    for index, (corner, conditions, is_checked) in enumerate(cases):
        yield None
        if index not in suspects:
            continue
        injections = _settle_corner(feeder, box, corner, conditions, suspects[index].copy())
        case = feeder.measure_constraints(injections)
        if (case.values <= limit_values).all():
            continue
        load_alone = feeder.measure_constraints(conditions.load_alone)
        is_violated = is_checked & feeder.find_violated(case, load_alone, limits.normal)
        for failure in feeder.describe_failures(is_violated, case, load_alone, context):
            if failure.kind not in failed_kinds:
                failed_kinds.add(failure.kind)
                yield failure


def _screen_cases(
    feeder: Feeder, limits: NetworkLimits, box: Box, cases: list[tuple[int, Conditions, BoolArray]]
) -> dict[int, Float32Array]:
    """Return the curves' fractions in each case that may be beyond a limit, by its index."""
    screen = CornerScreen(feeder.grid, ScreenLimits.from_grid(feeder.grid, limits))
    indices, stop, groups = range(len(cases)), -len(_UNIFORM_LOAD_FRACTIONS), []
    for edge in (MINIMUM, MAXIMUM):
        corners, conditions, _ = zip(*cases[edge:stop:2], strict=True)
        relief_va = np.array([each.load_alone.terminal_va for each in conditions])
        batches = Cases.from_corners(corners, (1, 0), relief_va)
        groups.append((indices[edge:stop:2], batches, conditions[0]))  # every home has its load
    corners, conditions, _ = zip(*cases[stop:], strict=True)
    batches = Cases.from_corners(corners, (0, _UNIFORM_LOAD_FRACTIONS))
    suspects = {}
    groups.append((indices[stop:], batches, conditions[-1]))
    for members, batches, base in groups:
        result = screen.screen_feeders(box, batches, base, range(1))
        for case in np.flatnonzero(result.is_suspect[0]).tolist():
            suspects[members[case]] = result.fractions[case]
    return suspects


def _settle_corner(
    feeder: Feeder, box: Box, corner: int, conditions: Conditions, fractions: Float32Array
) -> Injections:
    build_corner = partial(box.build_corner, corner, conditions)
    return settle_curves(box.curve_va, build_corner, feeder.solve_home_voltages_pu, fractions)


def iterate_planning_cases(
    feeder: Feeder, limits: NetworkLimits, box: Box
) -> Iterator[tuple[int, Conditions, BoolArray]]:
    """Yield each corner with its conditions, and the constraints to check in them."""
    grid, corners = feeder.grid, box.list_corners()
    home_counts = np.diff(grid.lv.connection_start)
    bounds_w = limits.compute_load_bound_w(np.arange(home_counts.max() + 1))
    planned_w = np.diff(bounds_w).astype(np.float32)[_rank_homes(grid)]
    mean_w = float(limits.compute_load_bound_w(grid.home_count)) / grid.home_count
    relief_fraction = 1 - mean_w * home_counts / bounds_w[home_counts].clip(min=1)

    def create_conditions(
        load_w: Float32Array, edge: int, relief_va: ComplexArray | None = None
    ) -> Conditions:
        source_pu = limits.source_band_pu[edge, feeder.index : feeder.index + 1]
        load_var = np.float32(limits.reactive_ratio) * load_w
        fixed_shares = (0.0, 1.0) if edge == MAXIMUM else (1.0, 0.0)
        load_alone = Injections(-load_w, -load_var, source_pu, fixed_shares, relief_va)
        return Conditions(load_w, load_alone)

    for corner, edge in product(corners, (MINIMUM, MAXIMUM)):
        load_w = planned_w * (box.home_bit & corner == 0)
        relief_w = relief_fraction * np.add.reduceat(load_w, grid.lv.connection_start[:-1])
        relief_va = (relief_w * (1 + 1j * limits.reactive_ratio)).astype(np.complex64)
        # The relief is balanced, so a mixed corner can exceed the bound on one MV phase.
        is_uniform = corner in (corners[0], corners[-1])
        is_checked = is_uniform | (feeder.constraint_kinds != FEEDER_RATING)
        yield corner, create_conditions(load_w, edge, relief_va), is_checked
    for fraction in _UNIFORM_LOAD_FRACTIONS:
        load_w = np.full_like(planned_w, fraction * mean_w)
        yield ALL_BITS, create_conditions(load_w, MAXIMUM), feeder.constraint_kinds == UPPER_VOLTAGE


def _rank_homes(grid: Grid) -> Int64Array:
    """Number each cell's homes from 0, upstream from the one that uniform load affects most."""
    lv, load_w = grid.lv, np.full(grid.home_count, -500, np.float32)
    uniform = Injections(load_w, np.zeros_like(load_w), grid.source_voltage_pu, (0.0, 0.0))
    # Every order keeps to the load bound, so that of a diverged flow is valid too.
    solution = PowerFlow(grid).try_solve_feeders(uniform, range(grid.feeder_count))
    voltage_pu = np.abs(solution.lv.voltage_pu).reshape(len(lv.parent), -1).min(axis=1)
    ranks = np.empty(grid.home_count, np.int64)
    for first_bus, (start, stop) in zip(lv.bus_start, pairwise(lv.connection_start), strict=False):
        if start < stop:
            from_end = voltage_pu[first_bus + lv.connection_bus[start:stop]][::-1].argmin()
            ranks[start:stop] = (np.arange(stop - start)[::-1] - from_end) % (stop - start)
    return ranks
