"""Finds the feeders of a solution that are near or beyond a limit, and need a precise check."""

from typing import NamedTuple

import numpy as np

from cellvpp.audit.power_flow import MAXIMUM, MINIMUM, Solution, get_mv_gain, measure_mv_voltage_pu
from cellvpp.audit.ratings import compute_branch_loading
from cellvpp.audit.sweeps import Phasors, list_phasors
from cellvpp.audit.voltage import NetworkLimits
from cellvpp.grid.model import Forest, Grid
from cellvpp.numerics.arrays import BoolArray, Float32Array
from cellvpp.numerics.batches import Number
from cellvpp.numerics.compiler import inline_kernel, noalias_kernel


class ScreenLimits(NamedTuple):
    min_pu: np.float32  # of an LV bus
    max_pu: np.float32
    mv_limits_pu: Float32Array  # (MV buses, 2) the maximum and the minimum
    reverse_derating: Float32Array  # (MV buses,) or empty
    has_ratings: bool

    @classmethod
    def from_grid(cls, grid: Grid, limits: NetworkLimits) -> "ScreenLimits":
        band, bus_count = limits.normal, len(grid.mv.parent)
        mv_limits_pu = grid.voltage_margins.compute_limits_pu(bus_count, band.max_pu, band.min_pu)
        return cls(
            np.float32(band.min_pu),
            np.float32(band.max_pu),
            np.ascontiguousarray(mv_limits_pu, np.float32),
            np.ascontiguousarray(grid.substations.reverse_derating, np.float32),
            limits.thermal_limits,
        )


def screen_solution(
    grid: Grid, limits: ScreenLimits, solution: Solution, feeders: range
) -> tuple[list[int], float]:
    """Return the `feeders` that have diverged or are beyond a limit, and the peak loading."""
    is_suspect, span = solution.has_diverged.copy(), (int(feeders.start), int(feeders.stop))
    phasors = list_phasors(grid.lv.resistance_pu.shape[1])
    peak_loading = _screen_feeders((grid.mv, grid.lv), phasors, limits, solution, span, is_suspect)
    return is_suspect.nonzero()[0].tolist(), peak_loading


@noalias_kernel
def _screen_feeders(
    forests: tuple[Forest, Forest],
    phasors: Phasors,
    limits: ScreenLimits,
    solution: Solution,
    feeder_span: tuple[int, int],
    is_suspect: BoolArray,
) -> float:
    peak_loading = 0.0
    for feeder in range(*feeder_span):
        excess_pu, loading = measure_feeder(forests, len(phasors), limits, solution, feeder, False)
        is_suspect[feeder] |= excess_pu > 0 or loading > 1
        peak_loading = max(peak_loading, loading)
    return peak_loading


@inline_kernel
def measure_feeder(
    forests: tuple[Forest, Forest],
    phase_count: int,
    limits: ScreenLimits,
    solution: Solution,
    feeder: int,
    are_currents_referred: bool,
) -> tuple[Number, Number]:
    """Return how far a feeder's voltages are beyond their limits, and its highest loading.

    If `are_currents_referred`, the MV currents are on the source's base and not on their own.
    """
    (mv, lv), zero = forests, np.float32(0)
    excess_pu, peak_loading = np.float32(-np.inf), zero
    first_cell, stop_cell = mv.connection_start[feeder], mv.connection_start[feeder + 1]
    for cell in range(first_cell, stop_cell):
        excess_pu = max(excess_pu, limits.min_pu - solution.extremes_pu[MINIMUM, cell])
        excess_pu = max(excess_pu, solution.extremes_pu[MAXIMUM, cell] - limits.max_pu)
    for bus in range(lv.bus_start[first_cell], lv.bus_start[stop_cell] * limits.has_ratings):
        phases, neutral = compute_branch_loading(lv, solution.lv, bus, phase_count, zero)
        peak_loading = max(peak_loading, max(phases, neutral))
    for bus in range(mv.bus_start[feeder], mv.bus_start[feeder + 1]):
        for phase in range(phase_count):
            voltage_pu = measure_mv_voltage_pu(solution, bus, phase, phase_count)
            excess_pu = max(excess_pu, voltage_pu - limits.mv_limits_pu[bus, 0])
            excess_pu = max(excess_pu, limits.mv_limits_pu[bus, 1] - voltage_pu)
        if limits.has_ratings:
            derating = limits.reverse_derating[bus] if len(limits.reverse_derating) else zero
            phases, neutral = compute_branch_loading(mv, solution.mv, bus, phase_count, derating)
            gain = get_mv_gain(solution, bus) if are_currents_referred else np.float32(1)
            peak_loading = max(peak_loading, max(phases, neutral) / gain)
    return excess_pu, peak_loading
