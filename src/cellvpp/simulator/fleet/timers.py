"""Searches the homes' timers, which are arrays of times without NaN."""

from typing import Any, Final

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.cpython.unsafe.numbers import trailing_zeros
from numba.extending import intrinsic

from cellvpp.numerics.arrays import Float64Array, Int64Array
from cellvpp.numerics.compiler import inline_kernel, kernel

_BLOCK_LENGTH: Final = 64  # homes that share one bit mask
_EXCLUDED_S: Final = 1e300  # with infinity, LLVM rewrites the minimum and does not vectorise it


def _define_select_earlier(_context: Any, _first: Any, _second: Any) -> Any:
    """A `min` that excludes NaN, without which LLVM does not vectorise a reduction."""

    def generate_code(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        function_type = ir.FunctionType(ir.DoubleType(), [ir.DoubleType()] * 2)
        function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.minnum.f64")
        return builder.call(function, values, fastmath=("nnan", "nsz"))

    return types.float64(types.float64, types.float64), generate_code


_select_earlier: Final[Any] = intrinsic(_define_select_earlier)


@inline_kernel
def reduce_earliest_s(earliest_s: float, time_s: float, is_included: bool) -> float:
    """One step of a minimum. Start it with infinity, and pass its result to `finish_earliest_s`."""
    return float(_select_earlier(earliest_s, time_s if is_included else _EXCLUDED_S))


@inline_kernel
def finish_earliest_s(earliest_s: float) -> float:
    return earliest_s if earliest_s < _EXCLUDED_S else np.inf


@kernel
def find_due_homes(times_s: Float64Array, start_s: float, now_s: float) -> tuple[Int64Array, float]:
    """Return the indices of the times from `start_s` to `now_s`, and the earliest later time."""
    homes, count, next_s = np.empty(len(times_s), np.int64), np.uint64(0), np.inf
    for start in range(0, len(times_s), _BLOCK_LENGTH):
        first_home, due_mask = np.uint64(start), np.uint64(0)
        for bit in range(np.uint64(min(_BLOCK_LENGTH, len(times_s) - start))):
            time_s = times_s[first_home + bit]
            due_mask |= np.uint64((start_s <= time_s) & (time_s <= now_s)) << np.uint64(bit)
            next_s = reduce_earliest_s(next_s, time_s, time_s > now_s)
        while due_mask:
            homes[count] = first_home + trailing_zeros(due_mask)
            count += np.uint64(1)
            due_mask &= due_mask - np.uint64(1)
    return homes[:count], finish_earliest_s(next_s)
