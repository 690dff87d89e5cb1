"""Register layouts, computed from the SunSpec model definitions that pysunspec2 ships."""

import math
import struct
from collections.abc import Mapping, Sequence
from functools import cache
from typing import Final, NamedTuple

from sunspec2.device import get_model_def
from sunspec2.mb import unimpl_value

_FORMATS: Final = {
    **dict.fromkeys(("int16", "sunssf"), "h"),
    **dict.fromkeys(("uint16", "enum16"), "H"),
    **dict.fromkeys(("uint32", "bitfield32"), "I"),
    "int32": "i",
    "float32": "f",
}
_MAX_SCALE_FACTOR: Final = 10


class Point(NamedTuple):
    offset: int  # in registers, from the model's id
    size: int
    type: str
    scale_name: str | None
    symbols: Mapping[str, int]


@cache
def load_points(model_id: int) -> dict[str, Point]:
    """Return the points of a model's fixed block by name, in register order."""
    points, offset = {}, 0
    for point in get_model_def(model_id)["group"]["points"]:
        symbols = {symbol["name"]: symbol["value"] for symbol in point.get("symbols", ())}
        points[point["name"]] = Point(
            offset, point["size"], point["type"], point.get("sf"), symbols
        )
        offset += point["size"]
    return points


class Span:
    """The contiguous registers of one model that hold some points and their scale factors."""

    def __init__(self, model_id: int, names: Sequence[str], is_scaled: bool = True) -> None:
        points = load_points(model_id)
        self.model_id = model_id
        self._scale_names = {
            name: scale for name in names if is_scaled and (scale := points[name].scale_name)
        }
        selected_names = {*names, *self._scale_names.values()}
        self.names = [name for name in points if name in selected_names]
        self.offset = end = points[self.names[0]].offset
        layout = ">"
        for point in map(points.__getitem__, self.names):
            layout += f"{2 * (point.offset - end)}x{_FORMATS[point.type]}"
            end = point.offset + point.size
        self.count = end - self.offset
        self._values, self._registers = struct.Struct(layout), struct.Struct(f">{self.count}H")
        self._sentinels = [unimpl_value[points[name].type] for name in self.names]

    def decode_registers(self, registers: Sequence[int]) -> dict[str, float]:
        """Return each point's scaled value: NaN if it or its scale factor is not implemented."""
        raw_values = self._values.unpack(self._registers.pack(*registers))
        values = {
            name: math.nan if value == sentinel or math.isinf(value) else value
            for name, value, sentinel in zip(self.names, raw_values, self._sentinels, strict=True)
        }
        for name, scale_name in self._scale_names.items():
            values[name] *= compute_scale(values[scale_name])
        return values

    def encode_values(self, raw_values: Mapping[str, int]) -> list[int]:
        """Return the registers. A point that `raw_values` lacks is encoded as not implemented."""
        values = map(raw_values.get, self.names, self._sentinels)
        return list(self._registers.unpack(self._values.pack(*values)))


def compute_scale(scale_factor: float) -> float:
    return 10.0**scale_factor if abs(scale_factor) <= _MAX_SCALE_FACTOR else math.nan
