"""Short floating-point vectors for kernels, which LLVM keeps in SIMD registers.

A tree sweep depends on its previous step, so no loop over buses vectorises, and Numba does not
vectorise the few values of one bus. A `Vector` holds them. It supports `+`, `-`, `*` and `/` with
a vector or a scalar, `len` and indexing. Each lane rounds like scalar code on every processor.

An `index` is a tuple of an array's leading indices, which are not checked. The remaining axes must
be contiguous. A `template` is a vector or a record's array field, whose size is the lane count.
"""

import operator
from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, lower_builtin, models, register_model, type_callable

Vector = Any  # exists only inside kernels
_define_intrinsic: Callable[[Callable[..., Any]], Callable[..., Vector]] = intrinsic


class _VectorType(types.Type):  # type: ignore[misc]
    def __init__(self, dtype: Any, nitems: int) -> None:
        self.dtype, self.nitems = dtype, nitems  # as in the type of an array field
        super().__init__(f"Vector({dtype}, {nitems})")


@register_model(_VectorType)
class _VectorModel(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, vector_type: _VectorType) -> None:
        lane_type = manager.lookup(vector_type.dtype).get_value_type()
        super().__init__(manager, vector_type, ir.VectorType(lane_type, vector_type.nitems))


def _get_lane_type(array: Any) -> Any:
    """A complex element is two lanes."""
    return getattr(array.dtype, "underlying_float", array.dtype)


def _pack_lanes(builder: Any, lanes: list[Any]) -> Any:
    vector = ir.VectorType(lanes[0].type, len(lanes))(None)
    for index, lane in enumerate(lanes):
        vector = builder.insert_element(vector, lane, cgutils.int32_t(index))
    return vector


def _get_pointer(context: Any, builder: Any, signature: Any, values: Any, vector_type: Any) -> Any:
    """Return the address of the vector at the first two arguments: an array and an index."""
    array_type, index_type, _ = signature.args
    array = context.make_array(array_type)(context, builder, values[0])
    pointer = builder.bitcast(array.data, cgutils.voidptr_t)
    for axis, each_type in enumerate(index_type):
        index = context.cast(builder, builder.extract_value(values[1], axis), each_type, types.intp)
        stride = builder.extract_value(array.strides, axis)
        pointer = builder.gep(pointer, [builder.mul(index, stride)])
    return builder.bitcast(pointer, context.get_value_type(vector_type).as_pointer())


@_define_intrinsic
def create_vector(_context: Any, lanes: Any) -> Any:
    """Return the vector of the tuple `lanes`."""

    def generate_code(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        return _pack_lanes(builder, cgutils.unpack_tuple(builder, values[0]))

    return _VectorType(lanes.dtype, len(lanes))(lanes), generate_code


@_define_intrinsic
def create_zeros(_context: Any, template: Any) -> Any:
    result = _VectorType(template.dtype, template.nitems)
    return result(template), lambda context, *_: context.get_constant_null(result)


@_define_intrinsic
def load_vector(_context: Any, array: Any, index: Any, template: Any) -> Any:
    result = _VectorType(_get_lane_type(array), template.nitems)

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return builder.load(_get_pointer(context, builder, signature, values, result), align=1)

    return result(array, index, template), generate_code


@_define_intrinsic
def store_vector(_context: Any, array: Any, index: Any, vector: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> None:
        builder.store(values[2], _get_pointer(context, builder, signature, values, vector), align=1)

    is_valid = _get_lane_type(array) == vector.dtype
    return (types.void(array, index, vector), generate_code) if is_valid else None


def _define_operation(function: Any, emit: Callable[..., Any]) -> None:
    """Compile calls of `function` as `emit(builder, *vectors)`. A scalar fills every lane."""

    def infer_type(first: Any, second: Any = None, third: Any = None) -> Any:
        return next((t for t in (first, second, third) if isinstance(t, _VectorType)), None)

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        result = signature.return_type
        vectors = [
            value
            if each == result
            else _pack_lanes(
                builder, [context.cast(builder, value, each, result.dtype)] * result.nitems
            )
            for value, each in zip(values, signature.args, strict=True)
        ]
        return emit(builder, *vectors)

    type_callable(function)(lambda _: infer_type)
    lower_builtin(function, _VectorType, types.VarArg(types.Any))(generate_code)
    lower_builtin(function, types.Number, _VectorType)(generate_code)


def _create_operation(emit: Callable[..., Any]) -> Callable[..., Vector]:
    _define_operation(emit, emit)
    return emit


def _shuffle_lanes(builder: Any, first: Any, second: Any, indices: list[int]) -> Any:
    mask = ir.Constant(ir.VectorType(cgutils.int32_t, len(indices)), indices)
    return builder.shuffle_vector(first, second, mask)


@_create_operation
def select_larger(builder: Any, first: Any, second: Any) -> Any:
    return builder.select(builder.fcmp_ordered(">", first, second), first, second)


@_create_operation
def select_smaller(builder: Any, first: Any, second: Any) -> Any:
    return builder.select(builder.fcmp_ordered("<", first, second), first, second)


@_create_operation
def select_by_sign(builder: Any, signs: Any, positive: Any, other: Any) -> Any:
    return builder.select(builder.fcmp_ordered(">", signs, signs.type(None)), positive, other)


@_create_operation
def blend_pairs(builder: Any, even: Any, odd: Any) -> Any:
    """Return the even lanes of `even` with the odd lanes of `odd`."""
    size = even.type.count
    return _shuffle_lanes(builder, even, odd, [lane + lane % 2 * size for lane in range(size)])


def _call_intrinsic(builder: Any, name: str, *vectors: Any) -> Any:
    vector_type = vectors[0].type
    name = f"llvm.{name}.v{vector_type.count}{vector_type.element.intrinsic_name}"
    signature = ir.FunctionType(vector_type, [vector_type] * len(vectors))
    return builder.call(cgutils.get_or_insert_function(builder.module, signature, name), vectors)


@_create_operation
def multiply_add(builder: Any, first: Any, second: Any, third: Any) -> Any:
    """Return `first * second + third` with one rounding. `first` must be a vector."""
    return _call_intrinsic(builder, "fma", first, second, third)


@_create_operation
def compute_root(builder: Any, vector: Any) -> Any:
    return _call_intrinsic(builder, "sqrt", vector)


@_create_operation
def compute_absolute(builder: Any, vector: Any) -> Any:
    return _call_intrinsic(builder, "fabs", vector)


@_define_intrinsic
def get_largest_lane(_context: Any, vector: Any) -> Any:
    """The result is unspecified if a lane is NaN."""

    def generate_code(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        largest, size = values[0], vector.nitems
        for level in range((size - 1).bit_length()):
            indices = [(lane + 2**level) % size for lane in range(size)]
            rotated = _shuffle_lanes(builder, largest, largest, indices)
            largest = select_larger(builder, largest, rotated)
        return builder.extract_element(largest, cgutils.int32_t(0))

    return vector.dtype(vector), generate_code


@_define_intrinsic
def replace_lane(_context: Any, vector: Any, index: Any, _value: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        return builder.insert_element(values[0], values[2], values[1])

    return vector(vector, index, vector.dtype), generate_code


@_define_intrinsic
def convert_lanes(_context: Any, vector: Any, scalar: Any) -> Any:
    """Return `vector` with the floating-point type of `scalar`, which must differ from its own."""
    result = _VectorType(scalar, vector.nitems)

    def generate_code(context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        convert = builder.fpext if scalar.bitwidth > vector.dtype.bitwidth else builder.fptrunc
        return convert(values[0], context.get_value_type(result))

    return result(vector, scalar), generate_code


def _create_permutation(list_indices: Callable[[int], list[int]]) -> Callable[..., Vector]:
    def permute_lanes(_context: Any, vector: Any) -> Any:
        indices = list_indices(vector.nitems)

        def generate_code(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
            return _shuffle_lanes(builder, values[0], values[0], indices)

        return _VectorType(vector.dtype, len(indices))(vector), generate_code

    return _define_intrinsic(permute_lanes)


swap_pairs = _create_permutation(lambda size: [lane ^ 1 for lane in range(size)])
repeat_lanes = _create_permutation(lambda size: [lane // 2 for lane in range(2 * size)])
# To the next power of two, with copies of the last lane.
pad_lanes = _create_permutation(
    lambda size: [min(lane, size - 1) for lane in range(1 << (size - 1).bit_length())]
)
select_even_lanes = _create_permutation(lambda size: list(range(0, size, 2)))
select_odd_lanes = _create_permutation(lambda size: list(range(1, size, 2)))


def _create_expansion(get_index: Callable[[int, int, int], int]) -> Callable[..., Vector]:
    """`get_index` takes a lane of the result, the size of the vector and that of the template."""

    def expand_lanes(_context: Any, vector: Any, template: Any) -> Any:
        sizes = vector.nitems, template.nitems
        indices = [get_index(lane, *sizes) for lane in range(template.nitems)]

        def generate_code(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
            return _shuffle_lanes(builder, values[0], values[0], indices)

        return _VectorType(vector.dtype, len(indices))(vector, template), generate_code

    return _define_intrinsic(expand_lanes)


# To the size of a template: (a, b) becomes (a, a, b, b), and (a, b, a, b).
stretch_lanes = _create_expansion(lambda lane, size, result_size: lane * size // result_size)
tile_lanes = _create_expansion(lambda lane, size, _: lane % size)


@_define_intrinsic
def maximise_groups(_context: Any, vector: Any, template: Any) -> Any:
    """Return the largest of each group of adjacent lanes, with a group for each lane of `template`.

    The size of a group is a power of two.
    """

    def generate_code(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        largest = values[0]
        while (size := largest.type.count) > template.nitems:
            halves = (list(range(first, size, 2)) for first in range(2))
            largest = select_larger(
                builder, *(_shuffle_lanes(builder, largest, largest, each) for each in halves)
            )
        return largest

    return _VectorType(vector.dtype, template.nitems)(vector, template), generate_code


@_define_intrinsic
def resize_vector(_context: Any, vector: Any, template: Any) -> Any:
    """Return the first lanes of `vector`, as many as `template` has, which is at most all."""
    indices = list(range(template.nitems))

    def generate_code(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        return _shuffle_lanes(builder, values[0], values[0], indices)

    result = _VectorType(vector.dtype, len(indices))
    return (result(vector, template), generate_code) if len(indices) <= vector.nitems else None


@_define_intrinsic
def prefetch_element(_context: Any, array: Any, index: Any) -> Any:
    """Start to load element `index` of a contiguous `array`. An invalid index has no effect."""

    def generate_code(context: Any, builder: Any, _signature: Any, values: Any) -> None:
        data = context.make_array(array)(context, builder, values[0]).data
        pointer = builder.bitcast(builder.gep(data, [values[1]]), cgutils.voidptr_t)
        function_type = ir.FunctionType(ir.VoidType(), [pointer.type, *[cgutils.int32_t] * 3])
        function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
        options = list(map(cgutils.int32_t, (0, 2, 1)))  # a read, into the L2 cache
        for offset in range(0, context.get_abi_sizeof(data.type.pointee), 64):
            builder.call(function, [builder.gep(pointer, [cgutils.intp_t(offset)]), *options])

    return types.void(array, types.intp), generate_code


@_define_intrinsic
def sum_each_vector(_context: Any, vectors: Any) -> Any:
    """Return a lane for each of the tuple `vectors`, with its sum. Both sizes are powers of two."""

    def generate_code(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        parts = cgutils.unpack_tuple(builder, values[0])
        while len(parts) > 1:
            indices = list(range(2 * parts[0].type.count))
            pairs = zip(parts[::2], parts[1::2], strict=True)
            parts = [_shuffle_lanes(builder, *pair, indices) for pair in pairs]
        (sums,) = parts
        while (size := sums.type.count) > len(vectors):
            halves = (list(range(first, size, 2)) for first in range(2))
            sums = builder.fadd(*(_shuffle_lanes(builder, sums, sums, each) for each in halves))
        return sums

    return _VectorType(vectors.dtype.dtype, len(vectors))(vectors), generate_code


def _define_operators() -> None:
    instructions = {"add": "fadd", "sub": "fsub", "mul": "fmul", "truediv": "fdiv"}
    for name, instruction in instructions.items():
        for prefix in ("", "i"):
            _define_operation(getattr(operator, prefix + name), getattr(ir.IRBuilder, instruction))

    def infer_length(vector: Any) -> Any:
        return types.intp if isinstance(vector, _VectorType) else None

    def infer_lane(vector: Any, _index: Any) -> Any:
        return vector.dtype if isinstance(vector, _VectorType) else None

    type_callable(len)(lambda _: infer_length)
    lower_builtin(len, _VectorType)(lambda _c, _b, call, _v: cgutils.intp_t(call.args[0].nitems))
    type_callable(operator.getitem)(lambda _: infer_lane)
    lower_builtin(operator.getitem, _VectorType, types.Integer)(
        lambda _context, builder, _signature, values: builder.extract_element(*values)
    )


_define_operators()
