"""A Numba value that holds `LANE_COUNT` float32 or complex64 numbers in SIMD registers.

It supports `+`, `-`, `*`, division by a real value, `min` and `max`. `<` and `>` give 1 or 0 in
each lane, and 0 for NaN. A scalar operand is broadcast. In memory, real values are the rows of an
array of shape (rows, LANE_COUNT), and complex values those of one of shape (rows, 2, LANE_COUNT).
"""

import operator
from collections.abc import Callable
from typing import Any, Final

import numpy as np
from llvmlite import ir
from numba import types
from numba.extending import intrinsic, models, overload, register_model

from cellvpp.arrays import Float32Array

LANE_COUNT: Final = 16

Lanes = Any  # exists only inside kernels

_VECTOR: Final = ir.VectorType(ir.FloatType(), LANE_COUNT)
_INDEX: Final = ir.IntType(32)
_ALIGNMENT_BYTES: Final = 64
_FLAGS: Final = ("contract",)  # permits fused multiply-add

_Parts = list[Any]  # the real vector, and the imaginary one of a complex value


class _LanesType(types.Type):  # type: ignore[misc]
    def __init__(self, part_count: int) -> None:
        self.part_count = part_count
        super().__init__(f"Lanes({part_count})")


@register_model(_LanesType)
class _LanesModel(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, lanes: _LanesType) -> None:
        super().__init__(manager, lanes, ir.ArrayType(_VECTOR, lanes.part_count))


def create_rows(*shape: int) -> Float32Array:
    """Return an uninitialised array of shape (*shape, LANE_COUNT), aligned to cache lines."""
    size = int(np.prod(shape)) * LANE_COUNT
    buffer = np.empty(size + LANE_COUNT, np.float32)
    start = -buffer.ctypes.data % _ALIGNMENT_BYTES // buffer.itemsize
    return buffer[start : start + size].reshape(*shape, LANE_COUNT)


def _count_parts(value_type: Any) -> int:
    return getattr(value_type, "part_count", 1 + isinstance(value_type, types.Complex))


def _unpack_parts(context: Any, builder: Any, value_type: Any, value: Any) -> _Parts:
    indices = range(_count_parts(value_type))
    if isinstance(value_type, _LanesType):
        return [builder.extract_value(value, index) for index in indices]
    if len(indices) == 1:
        scalars = [context.cast(builder, value, value_type, types.float32)]
    else:
        pair = context.cast(builder, value, value_type, types.complex64)
        scalars = [builder.extract_value(pair, index) for index in indices]
    vectors = (builder.insert_element(_VECTOR(None), scalar, _INDEX(0)) for scalar in scalars)
    first_lane = ir.VectorType(_INDEX, LANE_COUNT)(None)
    return [builder.shuffle_vector(vector, vector, first_lane) for vector in vectors]


def _pack_parts(builder: Any, parts: _Parts) -> Any:
    value = ir.ArrayType(_VECTOR, len(parts))(None)
    for index, part in enumerate(parts):
        value = builder.insert_value(value, part, index)
    return value


def _locate_parts(context: Any, builder: Any, signature: Any, arguments: Any) -> _Parts:
    """Return pointers to the parts of row `arguments[1]` of the array `arguments[0]`."""
    array_type, row_type = signature.args[:2]
    data = context.make_array(array_type)(context, builder, arguments[0]).data
    rows = builder.bitcast(data, ir.ArrayType(_VECTOR, array_type.ndim - 1).as_pointer())
    row = context.cast(builder, arguments[1], row_type, types.intp)
    return [builder.gep(rows, [row, _INDEX(index)]) for index in range(array_type.ndim - 1)]


def _is_row_array(array_type: Any) -> bool:
    return bool(array_type.dtype == types.float32 and array_type.layout == "C")


def _type_load(_typing_context: Any, array: Any, row: Any) -> Any:
    def emit_load(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointers = _locate_parts(context, builder, signature, arguments)
        return _pack_parts(builder, [builder.load(pointer, align=4) for pointer in pointers])

    return (_LanesType(array.ndim - 1)(array, row), emit_load) if _is_row_array(array) else None


def _type_store(_typing_context: Any, array: Any, row: Any, value: Any) -> Any:
    def emit_store(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        parts = _unpack_parts(context, builder, value, arguments[2])
        pointers = _locate_parts(context, builder, signature, arguments)
        for part, pointer in zip(parts, pointers, strict=True):
            builder.store(part, pointer, align=4)

    return (types.void(array, row, value), emit_store) if _is_row_array(array) else None


def _type_max_lane(_typing_context: Any, value: Any) -> Any:
    def emit_reduction(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        name = f"llvm.vector.reduce.fmax.v{LANE_COUNT}f32"
        function_type = ir.FunctionType(ir.FloatType(), [_VECTOR])
        function = builder.module.declare_intrinsic(name, fnty=function_type)
        return builder.call(function, _unpack_parts(context, builder, value, arguments[0]))

    return types.float32(value), emit_reduction


def _define_unary(emit: Callable[[Any, _Parts], _Parts], part_count: int = 0) -> Any:
    def type_call(_typing_context: Any, value: Any) -> Any:
        def emit_call(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
            parts = _unpack_parts(context, builder, value, arguments[0])
            return _pack_parts(builder, emit(builder, parts))

        return _LanesType(part_count or _count_parts(value))(value), emit_call

    return intrinsic(type_call)


def _define_binary(
    emit: Callable[[Any, _Parts, _Parts], _Parts], *operators: Any, part_count: int = 0
) -> Any:
    """Return the intrinsic, and make it the implementation of `operators`."""

    def type_call(_typing_context: Any, left: Any, right: Any) -> Any:
        def emit_call(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
            left_parts = _unpack_parts(context, builder, left, arguments[0])
            right_parts = _unpack_parts(context, builder, right, arguments[1])
            return _pack_parts(builder, emit(builder, left_parts, right_parts))

        result_type = _LanesType(part_count or max(_count_parts(left), _count_parts(right)))
        return result_type(left, right), emit_call

    function = intrinsic(type_call)

    def select_overload(left: Any, right: Any) -> Any:
        def call_intrinsic(left: Any, right: Any) -> Any:
            return function(left, right)

        has_lanes = isinstance(left, _LanesType) or isinstance(right, _LanesType)
        return call_intrinsic if has_lanes else None

    for overloaded in operators:
        overload(overloaded, jit_options={"forceinline": True})(select_overload)
    return function


def _emit_sum(builder: Any, left: _Parts, right: _Parts) -> _Parts:
    return [builder.fadd(*pair, flags=_FLAGS) for pair in zip(left, right, strict=True)]


def _emit_difference(builder: Any, left: _Parts, right: _Parts) -> _Parts:
    return [builder.fsub(*pair, flags=_FLAGS) for pair in zip(left, right, strict=True)]


def _emit_product(builder: Any, left: _Parts, right: _Parts) -> _Parts:
    products = [builder.fmul(first, second, flags=_FLAGS) for first in left for second in right]
    if len(products) <= 2:
        return products
    return _emit_sum(builder, products[:2], [builder.fneg(products[3]), products[2]])


def _emit_quotient(builder: Any, left: _Parts, right: _Parts) -> _Parts:
    (divisor,) = right
    return _emit_product(builder, left, [builder.fdiv(_VECTOR(1.0), divisor)])


def _emit_square_root(builder: Any, parts: _Parts) -> _Parts:
    name, function_type = f"llvm.sqrt.v{LANE_COUNT}f32", ir.FunctionType(_VECTOR, [_VECTOR])
    return [builder.call(builder.module.declare_intrinsic(name, fnty=function_type), parts)]


def _define_order(symbol: str, comparison: Any, extremum: Any) -> None:
    def emit_comparison(builder: Any, left: _Parts, right: _Parts) -> _Parts:
        return [builder.uitofp(builder.fcmp_ordered(symbol, *left, *right), _VECTOR)]

    def emit_extremum(builder: Any, left: _Parts, right: _Parts) -> _Parts:
        return [builder.select(builder.fcmp_ordered(symbol, *left, *right), *left, *right)]

    _define_binary(emit_comparison, comparison)
    _define_binary(emit_extremum, extremum)


_define_binary(_emit_sum, operator.add, operator.iadd)
_define_binary(_emit_difference, operator.sub, operator.isub)
_define_binary(_emit_product, operator.mul, operator.imul)
_define_binary(_emit_quotient, operator.truediv)
_define_order("<", operator.lt, min)
_define_order(">", operator.gt, max)

load_row: Final = intrinsic(_type_load)  # (array, row), with no bounds check
store_row: Final = intrinsic(_type_store)  # (array, row, value)
get_max_lane: Final = intrinsic(_type_max_lane)
broadcast_scalar: Final = _define_unary(lambda _, parts: parts)
get_real: Final = _define_unary(lambda _, parts: parts[:1], part_count=1)
get_imaginary: Final = _define_unary(lambda _, parts: parts[1:], part_count=1)
conjugate: Final = _define_unary(lambda builder, parts: [parts[0], builder.fneg(parts[1])])
sqrt: Final = _define_unary(_emit_square_root)
make_complex: Final = _define_binary(lambda _, real, imaginary: real + imaginary, part_count=2)
