"""The currents in transformers, conductors and neutrals, as fractions of their ratings."""

from typing import Final

import numpy as np

from cellvpp.audit.power_flow import Solution
from cellvpp.audit.sweeps import ComplexArray, Flow, square_magnitude
from cellvpp.grid.model import Forest, Grid
from cellvpp.numerics.arrays import Float32Array
from cellvpp.numerics.compiler import kernel

TOLERANCE: Final = 2e-3  # of a rating; currents lag the voltages by one sweep, or up to 1e-3
PHASES: Final = 0
NEUTRAL: Final = 1


def compute_loadings(
    grid: Grid, solution: Solution, feeders: range
) -> tuple[Float32Array, Float32Array]:
    """Return current over rating for the LV and the MV branches of `feeders`.

    Each array has shape (1, buses), or (2, buses) if its neutrals are rated.
    """
    ends, derating = [feeders.start, feeders.stop], grid.substations.reverse_derating
    mv_pu = solution.mv.current_pu
    if derating.size:
        mv_pu = scale_reverse_currents(solution.mv, derating)
    return (
        _compute_tree_loading(grid.lv, solution.lv.current_pu, *grid.mv.connection_start[ends]),
        _compute_tree_loading(grid.mv, mv_pu, *ends),
    )


def _compute_tree_loading(
    forest: Forest, current_pu: ComplexArray, start_tree: int, stop_tree: int
) -> Float32Array:
    start, stop = forest.bus_start[start_tree], forest.bus_start[stop_tree]
    phase_count = forest.resistance_pu.shape[1]
    return _compute_loading(
        current_pu[start * phase_count : stop * phase_count],
        forest.rating_va[start:stop],
        forest.neutral_rating_va[start:stop],
    )


def scale_reverse_currents(flow: Flow, derating: Float32Array) -> ComplexArray:
    """Return currents that load the forward ratings as those of `flow` load either rating."""
    current_pu = flow.current_pu.reshape(len(derating), -1)
    with np.errstate(all="ignore"):  # the currents of unsolved trees are uninitialised
        direction = (flow.voltage_pu / abs(flow.voltage_pu)).reshape(current_pu.shape)
        reverse_pu = ((current_pu / direction).real.mean(axis=1) / (1 - derating))[:, None]
        return np.where(reverse_pu > abs(current_pu), reverse_pu * direction, current_pu).ravel()


@kernel
def _compute_loading(
    current_pu: ComplexArray, rating_va: Float32Array, neutral_rating_va: Float32Array
) -> Float32Array:
    """Return max |I| / rating and |sum I| / neutral rating, from currents of shape (buses * P,)."""
    bus_count = len(rating_va)
    is_balanced = len(current_pu) == bus_count
    has_neutral = not is_balanced and len(neutral_rating_va) > 0
    loading = np.empty((1 + has_neutral, bus_count), np.float32)
    if is_balanced:
        for bus in range(bus_count):
            loading[PHASES, bus] = np.sqrt(square_magnitude(current_pu[bus])) / rating_va[bus]
        return loading
    for bus in range(bus_count):
        first, second, third = current_pu[3 * bus], current_pu[3 * bus + 1], current_pu[3 * bus + 2]
        squared = max(square_magnitude(first), square_magnitude(second), square_magnitude(third))
        loading[PHASES, bus] = np.sqrt(squared) / rating_va[bus]
        if has_neutral:
            squared = square_magnitude(first + second + third)
            loading[NEUTRAL, bus] = np.sqrt(squared) / neutral_rating_va[bus]
    return loading
