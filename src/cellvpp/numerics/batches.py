"""Numbers with one SIMD lane for each of `BATCH_SIZE` independent cases.

A kernel that is written for float32 or complex64 also compiles for a batch, and then computes all
its cases at once. A batch supports `+`, `-`, `*`, division by a real, `real`, `imag`, `conjugate`,
`min`, `max` and `abs`. A scalar operand fills every lane. The functions of
this module replace the branches and conversions that a batch cannot have, and also take scalars.
Products and sums are fused and reordered, so a lane may round differently from scalar code.
"""

import math
import operator
from collections.abc import Callable
from functools import partial
from typing import Any, Final

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.typeconv import Conversion
from numba.extending import (
    intrinsic,
    lower_cast,
    models,
    overload,
    overload_attribute,
    overload_method,
    register_model,
    typeof_impl,
)
from numpy.typing import NDArray

from cellvpp.numerics.arrays import Float32Array

BATCH_SIZE: Final = 8
Number = Any  # a scalar, or a batch inside a kernel

_LANES: Final = ir.VectorType(ir.FloatType(), BATCH_SIZE)
_ALIGNMENT: Final = 64
_FUSING_FLAGS: Final = ("contract", "reassoc", "nsz")
_INLINE: Final = {
    "strict": False,
    "jit_options": {"forceinline": True, "error_model": "numpy", "_nrt": False},
}
_define_intrinsic: Callable[[Callable[..., Any]], Callable[..., Number]] = intrinsic


class BatchArray(np.ndarray[Any, Any]):
    """An array whose elements a kernel sees as batches."""

    @property
    def is_complex(self) -> bool:
        return bool(self.dtype == _DTYPES[True])

    @property
    def lanes(self) -> Float32Array:
        """A view of the real parts, with one more axis for the cases."""
        return np.asarray(self)["real"]

    @property
    def imaginary_lanes(self) -> Float32Array:
        return np.asarray(self)["imag"]


def create_batches(shape: tuple[int, ...], is_complex: bool = False) -> BatchArray:
    """Return an uninitialised array."""
    dtype = _DTYPES[is_complex]
    buffer: NDArray[Any] = np.empty(math.prod(shape) * dtype.itemsize + _ALIGNMENT, np.uint8)
    return BatchArray(shape, dtype, buffer, -buffer.ctypes.data % _ALIGNMENT)


class _BatchType(types.Type):  # type: ignore[misc]
    def __init__(self, is_complex: bool) -> None:
        self.is_complex = is_complex
        super().__init__("ComplexBatch" if is_complex else "RealBatch")

    def can_convert_from(self, _context: Any, other: Any) -> Any:
        is_scalar = _is_number(other) and not isinstance(other, _BatchType)
        is_convertible = is_scalar and (self.is_complex or not _is_complex(other))
        return Conversion.safe if is_convertible else None


_REAL, _COMPLEX = _BatchType(False), _BatchType(True)
_DTYPES: Final = [
    np.dtype([(name, np.float32, BATCH_SIZE) for name in names])
    for names in (["real"], ["real", "imag"])
]


@register_model(_BatchType)
class _BatchModel(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, batch: _BatchType) -> None:
        value_type = ir.LiteralStructType([_LANES] * 2) if batch.is_complex else _LANES
        super().__init__(manager, batch, value_type)


@typeof_impl.register(BatchArray)  # type: ignore[untyped-decorator]
def _infer_array_type(array: BatchArray, _context: Any) -> Any:
    return types.Array(_COMPLEX if array.is_complex else _REAL, array.ndim, "C")


def _is_number(value_type: Any) -> bool:
    return isinstance(value_type, _BatchType | types.Number | types.Boolean)


def _is_complex(value_type: Any) -> bool:
    return isinstance(value_type, types.Complex) or value_type == _COMPLEX


def _has_batch(*value_types: Any) -> bool:
    return all(map(_is_number, value_types)) and bool({_REAL, _COMPLEX} & set(value_types))


@lower_cast(types.Number, _BatchType)  # type: ignore[untyped-decorator]
@lower_cast(types.Boolean, _BatchType)  # type: ignore[untyped-decorator]
def _fill_lanes(context: Any, builder: Any, source: Any, target: _BatchType, value: Any) -> Any:
    def fill_vector(scalar: Any) -> Any:
        vector = builder.insert_element(_LANES(None), scalar, cgutils.int32_t(0))
        return builder.shuffle_vector(vector, vector, ir.VectorType(cgutils.int32_t, BATCH_SIZE)(0))

    if not target.is_complex:
        return fill_vector(context.cast(builder, value, source, types.float32))
    parts = cgutils.unpack_tuple(builder, context.cast(builder, value, source, types.complex64), 2)
    return cgutils.make_anonymous_struct(builder, [fill_vector(part) for part in parts])


def _define_instruction(
    emit: Callable[..., Any], operand_count: int = 2, operand: Any = _REAL, result: Any = _REAL
) -> Callable[..., Number]:
    """Return a function of a tuple of operands, which compiles to `emit(builder, *operands)`."""

    def run_instruction(_context: Any, operands: Any) -> Any:
        def generate_code(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
            return emit(builder, *cgutils.unpack_tuple(builder, values[0]))

        return result(types.UniTuple(operand, operand_count)), generate_code

    return _define_intrinsic(run_instruction)


def _define_function(name: str) -> Callable[..., Number]:
    def emit_call(builder: Any, value: Any) -> Any:
        signature, symbol = ir.FunctionType(_LANES, [_LANES]), f"llvm.{name}.v{BATCH_SIZE}f32"
        return builder.call(
            cgutils.get_or_insert_function(builder.module, signature, symbol), [value]
        )

    return _define_instruction(emit_call, 1)


def _emit_all_below(builder: Any, values: Any, bounds: Any) -> Any:
    mask = builder.bitcast(builder.fcmp_ordered("<", values, bounds), ir.IntType(BATCH_SIZE))
    return builder.icmp_signed("==", mask, mask.type(-1))


_add, _subtract, _multiply, _divide = (
    _define_instruction(partial(getattr(ir.IRBuilder, name), flags=_FUSING_FLAGS))
    for name in ("fadd", "fsub", "fmul", "fdiv")
)
_select = _define_instruction(lambda b, x, y, *pair: b.select(b.fcmp_ordered(">", x, y), *pair), 4)
_join = _define_instruction(
    lambda b, *parts: cgutils.make_anonymous_struct(b, parts), 2, _REAL, _COMPLEX
)
_get_real = _define_instruction(lambda builder, z: builder.extract_value(z, 0), 1, _COMPLEX)
_get_imag = _define_instruction(lambda builder, z: builder.extract_value(z, 1), 1, _COMPLEX)
_clear_sign = _define_function("fabs")
_are_below = _define_instruction(_emit_all_below, result=types.boolean)


def _overload_operator(name: str, on_reals: Any, on_complex: Any, on_mixed: Any = None) -> None:
    """`on_mixed` takes a complex and a real operand, and `on_complex` all other combinations."""

    def select_implementation(first: Any, second: Any) -> Any:
        if not _has_batch(first, second):
            return None
        if not (_is_complex(first) or _is_complex(second)):
            return lambda first, second: on_reals((first, second))
        if on_mixed and not _is_complex(second):
            return on_mixed
        if name == "mul" and not _is_complex(first):
            return lambda first, second: second * first
        return on_complex

    for prefix in ("", "i"):
        overload(getattr(operator, prefix + name), **_INLINE)(select_implementation)


def _add_complex(first: Any, second: Any) -> Any:
    return _join((first.real + second.real, first.imag + second.imag))


def _subtract_complex(first: Any, second: Any) -> Any:
    return _join((first.real - second.real, first.imag - second.imag))


def _multiply_complex(first: Any, second: Any) -> Any:
    real = first.real * second.real - first.imag * second.imag
    return _join((real, first.real * second.imag + first.imag * second.real))


def _multiply_by_real(first: Any, second: Any) -> Any:
    return _join((first.real * second, first.imag * second))


def _divide_by_real(first: Any, second: Any) -> Any:
    return _join((first.real / second, first.imag / second))


def _select_larger(x: Any, y: Any) -> Any:
    return _select((y, x, y, x))


def _select_smaller(x: Any, y: Any) -> Any:
    return _select((x, y, y, x))


def _define_operations() -> None:
    _overload_operator("add", _add, _add_complex)
    _overload_operator("sub", _subtract, _subtract_complex)
    _overload_operator("mul", _multiply, _multiply_complex, _multiply_by_real)
    _overload_operator("truediv", _divide, None, _divide_by_real)
    overload(abs, **_INLINE)(lambda x: (lambda x: _clear_sign((x,))) if x == _REAL else None)
    overload(operator.neg, **_INLINE)(lambda x: (lambda x: x * -1) if _has_batch(x) else None)
    # As in Python, a NaN in the second operand is ignored.
    overload(max, **_INLINE)(lambda x, y: _select_larger if _has_batch(x, y) else None)
    overload(min, **_INLINE)(lambda x, y: _select_smaller if _has_batch(x, y) else None)
    for name, get_part in (("real", _get_real), ("imag", _get_imag)):
        _overload_part(name, get_part)
    overload_method(_BatchType, "conjugate", **_INLINE)(
        lambda z: lambda z: _join((z.real, -z.imag))
    )


def _overload_part(name: str, get_part: Callable[..., Number]) -> None:
    overload_attribute(_BatchType, name, **_INLINE)(lambda z: lambda z: get_part((z,)))


def _define_generic(on_batches: Any) -> Callable[[Callable[..., Any]], Callable[..., Number]]:
    """Compile a function as `on_batches` of the tuple of its arguments, if any is a batch."""

    def define_function(on_scalars: Callable[..., Any]) -> Callable[..., Number]:
        def select_implementation(*values: Any) -> Any:
            if _has_batch(*values):
                return lambda *values: on_batches(values)
            return on_scalars

        overload(on_scalars, **_INLINE)(select_implementation)
        return on_scalars

    return define_function


_define_operations()


@_define_generic(_join)
def create_complex(real: Number, imag: Number) -> Number:
    """Return a complex64, or a batch of them."""
    return np.complex64(complex(real, imag))


@_define_generic(_select)
def select_if_greater(
    value: Number, bound: Number, if_greater: Number, otherwise: Number
) -> Number:
    return if_greater if value > bound else otherwise


@_define_generic(_define_function("sqrt"))
def compute_sqrt(value: Number) -> Number:
    return np.sqrt(value)


@_define_generic(_define_function("floor"))
def round_down(value: Number) -> Number:
    return np.floor(value)


@_define_generic(_are_below)
def is_below(value: Number, bound: Number) -> Number:
    """Return whether `value < bound` in every case. That is false for NaN."""
    return value < bound


@_define_generic(_define_instruction(lambda _builder, value: value, 1, _COMPLEX, _COMPLEX))
def widen_complex(value: Number) -> Number:
    """Convert a scalar to complex128. A batch has only single precision."""
    return complex(value)


@_define_generic(_define_instruction(lambda _builder, value: value, 1))
def widen_real(value: Number) -> Number:
    return float(value)
