"""Remembers each home's voltage reading, to use a stale one and to detect a frozen one."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.safety.power_errors import READ_TIME_ERROR_S
from cellvpp.numerics.arrays import (
    EXPORT,
    IMPORT,
    BoolArray,
    Float32Array,
    Float64Array,
    Int32Array,
)
from cellvpp.numerics.compiler import kernel, noalias_kernel
from cellvpp.numerics.vectorisation import get_span

# A reading is frozen if it has not changed while the model of its voltage has moved this far.
FROZEN_MOVEMENT_PU: Final = np.float32(0.006)
_NO_RESIDUAL: Final = np.float32(np.nan)


class ReadingMemory(NamedTuple):
    """Each reading, and its residual, as of its last change. A missed sample is no change."""

    voltage_pu: Float32Array
    first_residual_pu: Float32Array
    read_s: Float64Array  # of the newest reading
    is_frozen: BoolArray  # until the reading changes
    has_changed: BoolArray  # since its first reading here

    @classmethod
    def create_empty(cls, home_count: int) -> "ReadingMemory":
        return cls(
            np.full(home_count, np.nan, np.float32),
            np.full(home_count, np.nan, np.float32),
            np.full(home_count, -np.inf),
            np.zeros(home_count, np.bool_),
            np.zeros(home_count, np.bool_),
        )


class Voltages(NamedTuple):
    """One sample. The first four are as in `Readings`."""

    voltage_pu: Float32Array
    phase_spread_pu: Float32Array
    read_s: Float64Array
    is_stale: BoolArray
    model_pu: Float32Array


class Residuals(NamedTuple):
    """What one sample means, beside the earlier ones."""

    current_pu: Float32Array  # (2, homes) of the highest and the lowest phase; NaN if not current
    has_changed: BoolArray  # in this sample
    is_renewed: BoolArray  # its first residual
    is_held: BoolArray  # it is not current, but still restricts
    is_stale: BoolArray  # and current, because its cell has no other reading

    @classmethod
    def allocate(cls, home_count: int) -> "Residuals":
        masks = np.zeros((4, home_count), np.bool_)
        return cls(np.empty((2, home_count), np.float32), *masks)


@noalias_kernel
def update_memory(
    memory: ReadingMemory,
    sample: Voltages,
    limits_pu: tuple[np.float32, np.float32],
    home_start: Int32Array,
    result: Residuals,
) -> None:
    """Add `sample`, and fill `result`. Stale readings are current only in a cell with no others.

    Each of those saw other loads. `limits_pu` has the upper and the lower voltage limit.
    """
    for home in range(len(sample.model_pu)):
        voltage_pu, old_pu = sample.voltage_pu[home], memory.voltage_pu[home]
        read_s, old_s, is_stale = sample.read_s[home], memory.read_s[home], sample.is_stale[home]
        residual_pu, first_pu = voltage_pu - sample.model_pu[home], memory.first_residual_pu[home]
        is_read, spread_pu = not np.isnan(voltage_pu), sample.phase_spread_pu[home]
        is_polled_again = is_stale & (read_s > old_s + READ_TIME_ERROR_S)
        is_new = is_read & ((voltage_pu != old_pu) | is_polled_again)
        has_changed = is_new & (not np.isnan(old_pu))  # a first reading may be frozen
        has_moved = abs(residual_pu - first_pu) > FROZEN_MOVEMENT_PU
        is_frozen = (memory.is_frozen[home] | has_moved) & (not is_new)
        # A meter that is frozen beyond a limit may be saturated, so it cannot show any relief.
        is_outside = (voltage_pu > limits_pu[EXPORT]) | (voltage_pu - spread_pu < limits_pu[IMPORT])
        is_renewed = is_new | (is_frozen & is_outside & (not is_stale))
        has_ever_changed = memory.has_changed[home] | has_changed
        memory.first_residual_pu[home] = residual_pu if is_renewed else first_pu
        memory.voltage_pu[home] = voltage_pu if is_read else old_pu
        memory.read_s[home] = read_s if is_read else old_s
        memory.is_frozen[home], memory.has_changed[home] = is_frozen, has_ever_changed
        residual_pu = _NO_RESIDUAL if is_frozen | is_stale else residual_pu
        result.current_pu[EXPORT, home] = residual_pu
        result.current_pu[IMPORT, home] = residual_pu - spread_pu
        result.has_changed[home], result.is_renewed[home] = has_changed, is_renewed
        # A stale reading that preceded this memory saw other powers than `model_pu`.
        is_comparable = (not is_stale) | has_ever_changed | is_outside
        result.is_held[home] = is_read & np.isnan(residual_pu) & is_comparable
    for cell in range(len(home_start) - 1):
        has_current = False
        for home in get_span(home_start, cell):
            has_current = not np.isnan(result.current_pu[EXPORT, home])
            if has_current:
                break
        if has_current:
            continue
        for home in get_span(home_start, cell):
            if sample.is_stale[home] and not np.isnan(sample.voltage_pu[home]):
                first_pu = result.current_pu[EXPORT, home] = memory.first_residual_pu[home]
                result.current_pu[IMPORT, home] = first_pu - sample.phase_spread_pu[home]
                result.is_stale[home] = True
                result.is_held[home] &= np.isnan(first_pu)


@kernel
def measure_read_span_s(read_s: Float64Array, is_stale: BoolArray) -> float:
    """Return the time from the first fresh reading to the last: infinite if one is unknown."""
    first_s, last_s = np.inf, -np.inf
    for home in range(len(read_s)):
        own_s = read_s[home]
        if not (is_stale[home] | ((first_s <= own_s) & (own_s <= last_s))):
            if np.isnan(own_s):
                return np.inf
            first_s, last_s = min(first_s, own_s), max(last_s, own_s)
    return max(last_s - first_s, 0.0)
