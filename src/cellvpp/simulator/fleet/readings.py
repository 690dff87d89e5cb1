"""Computes each home's meter reading, and sums the readings by cell and link delay."""

from typing import Any, Final, NamedTuple

import numpy as np
from llvmlite import ir
from numba import types
from numba.extending import intrinsic
from numpy.typing import NDArray

from cellvpp.audit.true_state import (
    REMEMBERED,
    ControllerState,
    HomePowers,
    compute_baseline_w,
    sum_devices,
)
from cellvpp.numerics.arrays import KIND_COUNT, SOLAR, BoolArray, Int32Array, Int64Array, UInt8Array
from cellvpp.numerics.compiler import inline_kernel, kernel, noalias_kernel
from cellvpp.numerics.vectorisation import get_span, narrow_int32
from cellvpp.simulator.fleet.actuation import compute_baseline, get_devices

CHANGE_THRESHOLD_W: Final = 100

# Rows of a reading.
CHANGE: Final = 0
NET_EXPORT: Final = 1
HOME_COUNT: Final = 2
FIRST_KIND: Final = 3  # each kind's power, then its change, then the available solar power
ROW_COUNT: Final = FIRST_KIND + 2 * KIND_COUNT + 1

_BLOCK_LENGTH: Final = 256  # homes whose readings stay in the first-level cache
# A block stores the first rows by home, and then the others by home. LLVM interleaves up to eight.
_HEAD_LENGTH: Final = 8
_TAIL_LENGTH: Final = ROW_COUNT - _HEAD_LENGTH


class Senders(NamedTuple):
    home_start: Int32Array
    is_reachable: BoolArray
    buckets: UInt8Array  # of each home's link delay
    bucket_count: int


def read_meters(measured: HomePowers, state: ControllerState, homes: Int64Array) -> Int32Array:
    """Return the readings of `homes`, of shape (rows, homes)."""
    readings = np.empty((ROW_COUNT, len(homes)), np.int32)
    _read_meters(measured, state, homes, readings)
    return readings


def sum_readings(
    measured: HomePowers, state: ControllerState, senders: Senders, has_kinds: bool
) -> Int32Array:
    """Return the sums of the reachable homes' readings, of shape (buckets, rows, cells)."""
    shape = senders.bucket_count + 1, len(senders.home_start) - 1, ROW_COUNT
    heads, tails = (
        np.empty(each * _BLOCK_LENGTH, np.int32) for each in (_HEAD_LENGTH, _TAIL_LENGTH)
    )
    sums = np.zeros(shape, np.int32)
    _sum_readings(measured, state, senders, heads, tails, sums.ravel())
    if not has_kinds:
        sums[..., FIRST_KIND:] = 0
    return sums[:-1].transpose(0, 2, 1)


def _define_addition(length: int) -> Any:
    """Return `target[index:][:length] += source[start:][:length]`, as one vector operation."""

    def add_rows(_context: Any, target: Any, _index: Any, source: Any, _start: Any) -> Any:
        def generate_code(context: Any, builder: Any, _signature: Any, values: Any) -> None:
            pointers = [
                builder.bitcast(
                    builder.gep(context.make_array(array)(context, builder, value).data, [index]),
                    ir.VectorType(ir.IntType(32), length).as_pointer(),
                )
                for array, value, index in ((target, *values[:2]), (source, *values[2:]))
            ]
            total = builder.add(*(builder.load(pointer, align=4) for pointer in pointers))
            builder.store(total, pointers[0], align=4)

        return types.void(target, types.int64, source, types.int64), generate_code

    return intrinsic(add_rows)


_add_head, _add_tail = _define_addition(_HEAD_LENGTH), _define_addition(_TAIL_LENGTH)


@inline_kernel
def _read_meter(measured: HomePowers, state: ControllerState, home: int) -> tuple[int, ...]:
    total_w, power_w = sum_devices(measured.actual_w, home), get_devices(measured.actual_w, home)
    baseline_w = compute_baseline(measured, state.remembered_w, home).power_w
    return (
        narrow_int32(total_w - compute_baseline_w(measured, state, home)),
        narrow_int32(total_w - measured.load_w[home]),
        narrow_int32(1),
        narrow_int32(power_w[0]),
        narrow_int32(power_w[1]),
        narrow_int32(power_w[2]),
        narrow_int32(power_w[0] - baseline_w[0]),
        narrow_int32(power_w[1] - baseline_w[1] - measured.rounding_w[REMEMBERED, home]),
        narrow_int32(power_w[2] - baseline_w[2]),
        narrow_int32(measured.preferred_w[SOLAR, home]),
    )


@noalias_kernel
def _read_meters(
    measured: HomePowers, state: ControllerState, homes: Int64Array, readings: Int32Array
) -> None:
    for column, home in enumerate(homes):
        for row, value in enumerate(_read_meter(measured, state, home)):
            readings[row, column] = value


@noalias_kernel
def _sum_readings(
    measured: HomePowers,
    state: ControllerState,
    senders: Senders,
    heads: Int32Array,
    tails: Int32Array,
    sums: Int32Array,
) -> None:
    """`sums` is flattened from (buckets + 1, cells, rows). Unreachable homes come last."""
    home_start, cell = senders.home_start, 0
    bucket_stride = (len(home_start) - 1) * ROW_COUNT
    for start in range(0, home_start[-1], _BLOCK_LENGTH):
        stop = min(start + _BLOCK_LENGTH, home_start[-1])
        for column in range(stop - start):
            reading = _read_meter(measured, state, np.uint64(start + column))  # type: ignore[arg-type]
            head, tail = column * _HEAD_LENGTH, column * _TAIL_LENGTH
            heads[head], heads[head + 1], heads[head + 2], heads[head + 3] = reading[:4]
            heads[head + 4], heads[head + 5], heads[head + 6], heads[head + 7] = reading[4:8]
            tails[tail], tails[tail + 1] = reading[8:]
        while cell < len(home_start) - 1:
            for home in range(max(start, home_start[cell], 0), min(stop, home_start[cell + 1])):
                is_unreachable = not senders.is_reachable[home]
                bucket = max(senders.buckets[home], senders.bucket_count * is_unreachable)
                index, column = bucket * bucket_stride + cell * ROW_COUNT, home - start
                _add_head(sums, index, heads, column * _HEAD_LENGTH)
                _add_tail(sums, index + _HEAD_LENGTH, tails, column * _TAIL_LENGTH)
            if home_start[cell + 1] > stop:
                break
            cell += 1


@kernel
def sum_marked(values: NDArray[Any], is_marked: BoolArray, start: Int32Array) -> Int64Array:
    """Sum the marked `values` from each element of `start` to the next."""
    sums = np.empty(len(start) - 1, np.int64)
    for span in range(len(sums)):
        total = 0
        for index in get_span(start, span):
            total += narrow_int32(values[index] * is_marked[index])
        sums[span] = total
    return sums


@kernel
def count_changes(measured: HomePowers, senders: Senders, noticed_w: Int32Array) -> Int32Array:
    """Count the homes whose solar plus EV demand has left `noticed_w`, as (buckets, 1, cells)."""
    has_changed = np.empty_like(senders.is_reachable)
    for home in range(len(noticed_w)):
        _, ev_charger_w, solar_w = get_devices(measured.preferred_w, home)
        power_w, previous_w = narrow_int32(solar_w + ev_charger_w), noticed_w[home]
        distance_w = abs(narrow_int32(power_w - previous_w))
        is_notified = senders.is_reachable[home] & (distance_w > CHANGE_THRESHOLD_W)
        noticed_w[home] = power_w if is_notified else previous_w
        has_changed[home] = is_notified
    counts = np.zeros((senders.bucket_count, 1, len(senders.home_start) - 1), np.int32)
    for cell in range(counts.shape[2]):
        has_any_changed = False
        for index in get_span(senders.home_start, cell):  # this loop vectorises
            has_any_changed |= has_changed[index]
        if has_any_changed:
            for index in get_span(senders.home_start, cell):
                counts[senders.buckets[index], 0, cell] += has_changed[index]
    return counts
