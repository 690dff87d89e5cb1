"""The currents in transformers, conductors and neutrals, as fractions of their ratings."""

from typing import Final

import numpy as np

from cellvpp.audit.power_flow import Solution
from cellvpp.audit.sweeps import Flow, square_magnitude
from cellvpp.grid.model import Forest, Grid
from cellvpp.numerics.arrays import Float32Array
from cellvpp.numerics.batches import Number, compute_sqrt, create_complex, select_if_greater
from cellvpp.numerics.compiler import inline_kernel, noalias_kernel

_NO_DERATING: Final = np.zeros(0, np.float32)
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
    return (
        _compute_tree_loading(grid.lv, solution.lv, _NO_DERATING, *grid.mv.connection_start[ends]),
        _compute_tree_loading(grid.mv, solution.mv, derating, *ends),
    )


def _compute_tree_loading(
    forest: Forest, flow: Flow, derating: Float32Array, start_tree: int, stop_tree: int
) -> Float32Array:
    start, stop = int(forest.bus_start[start_tree]), int(forest.bus_start[stop_tree])
    has_neutral = forest.resistance_pu.shape[1] > 1 and len(forest.neutral_rating_va) > 0
    loading = np.empty((1 + has_neutral, stop - start), np.float32)
    _compute_loadings(forest, flow, derating, start, loading)
    return loading


@noalias_kernel
def _compute_loadings(
    forest: Forest, flow: Flow, derating: Float32Array, first_bus: int, loading: Float32Array
) -> None:
    for index in range(loading.shape[1]):
        bus, phase_count = first_bus + index, forest.resistance_pu.shape[1]
        fraction = derating[bus] if len(derating) else np.float32(0)
        loadings = compute_branch_loading(forest, flow, bus, phase_count, fraction)
        for row in range(len(loading)):
            loading[row, index] = loadings[row]


@inline_kernel
def _get_direction(flow: Flow, node: np.uint64) -> Number:
    voltage_pu = flow.voltage_pu[node]
    return voltage_pu * (np.float32(1) / compute_sqrt(square_magnitude(voltage_pu)))


@inline_kernel
def compute_branch_loading(
    forest: Forest, flow: Flow, bus: int, phase_count: int, derating: np.float32
) -> tuple[Number, Number]:
    """Return max |I| / rating, and |sum I| / neutral rating or 0 if the neutral has no rating.

    The rating for reverse active power is lower by the fraction `derating`.
    """
    first_node = np.uint64((bus - flow.first_bus) * phase_count)
    reverse_pu = squared = neutral_loading = np.float32(0)
    total_pu = np.complex64(0)
    for phase in range(phase_count * (derating > 0)):
        node = first_node + np.uint64(phase)
        active_pu = (flow.current_pu[node] * _get_direction(flow, node).conjugate()).real
        reverse_pu += active_pu / (np.float32(phase_count) * (np.float32(1) - derating))
    for phase in range(phase_count):
        node = first_node + np.uint64(phase)
        current_pu = flow.current_pu[node]
        if derating > 0:
            scaled_pu = _get_direction(flow, node) * reverse_pu
            magnitude_pu = compute_sqrt(square_magnitude(current_pu))
            current_pu = create_complex(
                select_if_greater(reverse_pu, magnitude_pu, scaled_pu.real, current_pu.real),
                select_if_greater(reverse_pu, magnitude_pu, scaled_pu.imag, current_pu.imag),
            )
        squared = max(squared, square_magnitude(current_pu))
        total_pu += current_pu
    if phase_count > 1 and len(forest.neutral_rating_va):
        neutral_loading = compute_sqrt(square_magnitude(total_pu)) / forest.neutral_rating_va[bus]
    return compute_sqrt(squared) / forest.rating_va[bus], neutral_loading
