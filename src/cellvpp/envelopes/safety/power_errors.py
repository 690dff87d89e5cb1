"""What wrong estimates of device power can hide from the voltage readings.

Invariant: an error moves a correction only through the readings, each by its effect at that home
when the reading was taken. So an offline home's power counts as far as its neighbours see it, and
a polled reading keeps its error after the other homes have reported again.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from cellvpp.envelopes.assumed_errors import METER_ERROR_PU
from cellvpp.envelopes.safety.flows import SINGLE_SHARE, get_phase_count
from cellvpp.envelopes.safety.residuals import SpreadScratch, create_spread_scratch, spread_tree
from cellvpp.envelopes.safety.sweeps import (
    VOLTAGE,
    compute_usage,
    count_largest_span,
    create_bus_zeros,
    create_scratch,
    load_usage,
    sweep_box,
)
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.safety.trees import Trees
from cellvpp.numerics.arrays import (
    EXPORT,
    IMPORT,
    BoolArray,
    Float32Array,
    Float64Array,
    Int32Array,
)
from cellvpp.numerics.compiler import inner_kernel, kernel
from cellvpp.numerics.simd import (
    create_vector,
    load_vector,
    multiply_add,
    select_larger,
    store_vector,
)
from cellvpp.numerics.vectorisation import get_span

READ_TIME_ERROR_S: Final = 4.0  # from the varying delay of the frames that repeat one reading


class PowerErrors:
    """`effect_pu`, of shape (buses, P, 2), is how far each correction may be too low."""

    def __init__(self, tiers: Tiers) -> None:
        self._tiers, home_count = tiers, len(tiers.planned_load_w)
        self._error_pu = np.zeros((home_count, 2), np.float32)  # of each home's newest reading
        self._read_s = np.full(home_count, -np.inf)
        self.effect_pu: Float32Array = np.zeros_like(tiers.cell_unmetered_pu)

    def add_sample(
        self,
        error_w: Float32Array,
        read_s: Float64Array,
        is_stale: BoolArray,
        residual_pu: Float32Array,
    ) -> None:
        """A NaN in `residual_pu` gives no room. A cell with no others has the present effect."""
        if not (error_w.any() or self._error_pu.any()):
            self.effect_pu.fill(0)
            return
        tiers, trees = self._tiers, self._tiers.cells.trees
        sample = read_s, is_stale, residual_pu
        feeder_pu = compute_usage(tiers.feeders.trees, tiers.sum_ports(error_w))[VOLTAGE]
        errors, held = (error_w, tiers.refer_to_cells(feeder_pu)), (self._error_pu, self._read_s)
        scratch = create_spread_scratch(trees)
        _bound_effects(trees, trees.list_trees(), errors, held, sample, scratch, self.effect_pu)


@kernel
def _bound_effects(
    trees: Trees,
    cells: Int32Array,
    errors: tuple[Float32Array, Float32Array],
    held: tuple[Float32Array, Float64Array],
    sample: tuple[Float64Array, BoolArray, Float32Array],
    spread_scratch: SpreadScratch,
    effect_pu: Float32Array,
) -> None:
    """Write `effect_pu`. `errors` has the homes' powers, and their effect at each LV source."""
    error_w, terminal_pu = errors
    scratch = create_scratch(trees, cells)
    used_pu = np.empty((2, count_largest_span(trees.connection_start, cells)), np.float32)
    zeros, sides_pu = create_bus_zeros(trees), (used_pu[EXPORT], used_pu[IMPORT])
    for cell in range(len(cells)):
        sweep_box(trees, cell, error_w, None, scratch)
        for index, bus in enumerate(get_span(trees.bus_start, cell)):
            own_pu = load_usage(scratch, VOLTAGE, index, zeros)
            store_vector(effect_pu, (bus,), own_pu + load_vector(terminal_pu, (cell,), zeros))
        if not _hold_errors(trees, cell, effect_pu, held, sample, sides_pu, spread_scratch[1]):
            continue
        spread_tree(trees, cell, sides_pu, effect_pu[:0], spread_scratch, effect_pu)
        for bus in get_span(trees.bus_start, cell):  # the correction has the meter's error already
            own_pu = load_vector(effect_pu, (bus,), zeros) - METER_ERROR_PU
            store_vector(effect_pu, (bus,), select_larger(zeros, own_pu))


@inner_kernel
def _hold_errors(
    trees: Trees,
    cell: int,
    present_pu: Float32Array,
    held: tuple[Float32Array, Float64Array],
    sample: tuple[Float64Array, BoolArray, Float32Array],
    used_pu: tuple[Float32Array, Float32Array],
    indices: NDArray[np.uint32],
) -> bool:
    """Store the rows `present_pu` for each new reading of `cell`, and return whether any is used.

    `used_pu` gets the errors of the cell's homes with their side's sign, or NaN.
    """
    (error_pu, held_s), (read_s, is_stale, residual_pu) = held, sample
    zeros, has_used = create_vector((np.float32(0), np.float32(0))), False
    homes, new_count = get_span(trees.connection_start, cell), np.uint32(0)
    for home in homes:  # a branch on each home would be mispredicted
        is_old = is_stale[home] & (read_s[home] <= held_s[home] + READ_TIME_ERROR_S)
        indices[new_count], new_count = home, np.uint32(new_count + (not is_old))
    for new_home in indices[:new_count]:
        bus, own_pu = trees.bus_start[cell] + trees.connection_bus[new_home], zeros
        for phase in range(get_phase_count(trees)):
            share = SINGLE_SHARE[trees.connection_set[new_home], phase]
            own_pu = multiply_add(load_vector(present_pu, (bus, phase), zeros), share, own_pu)
        store_vector(error_pu, (new_home,), own_pu)
        held_s[new_home] = read_s[new_home]
    (upper_pu, lower_pu), errors_pu = used_pu, error_pu[homes.start :]
    own_residual_pu = residual_pu[homes.start : homes.stop]
    for index in range(np.uint64(0), np.uint64(len(own_residual_pu))):
        unused_pu = np.float32(0) * own_residual_pu[index]  # NaN if it is not used
        upper_pu[index] = errors_pu[index, EXPORT] + unused_pu
        lower_pu[index] = unused_pu - errors_pu[index, IMPORT]
        has_used |= not np.isnan(unused_pu)
    return has_used
