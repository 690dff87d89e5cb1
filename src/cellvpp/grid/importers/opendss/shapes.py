"""The power of OpenDSS loads and generators over their load shapes."""

from collections.abc import Callable
from typing import Any, Final, NamedTuple

import numpy as np

from cellvpp.grid.importers.opendss.elements import Element
from cellvpp.numerics.arrays import ComplexArray, Float64Array

MODES: Final = ("daily", "yearly", "duty")
_PERIOD_COUNT: Final = 288  # per mode; a longer shape keeps the extremes of each period


class _Shape(NamedTuple):
    """Multipliers: of each point, or the extremes of each period, of shape (2, periods)."""

    active: Float64Array
    reactive: Float64Array | None
    is_actual: bool  # in kW and kvar
    time_axis: tuple[float, ...]


class ShapeTable:
    def __init__(self, engine: Any) -> None:
        self._shapes = {
            shape.Name().lower(): read_shape(shape, _compute_period_extremes)
            for shape in engine.LoadShape
        }
        self._time_axis_by_mode: dict[str, tuple[float, ...]] = {}

    def compute_range_kva(self, element: Element, multiplier: float) -> ComplexArray:
        """Return the lowest and highest kW + j kvar, of shape (2, periods), or (2, 1) if constant.

        The periods are a snapshot and those of each mode. They coincide for all elements: a shape
        on another time axis than its mode's first has its overall extremes in every period.
        The circuit's `multiplier` may or may not apply, by the element's status and the mode.
        """
        power_kw, reactive_kvar = element.get_number("kW"), element.get_number("kvar")
        names = [element.get_text(mode) for mode in MODES]
        nominal = np.repeat([[[power_kw]], [[reactive_kvar]]], 2, axis=1)
        parts = [nominal]
        for mode, name in zip(MODES, names, strict=True) if any(names) else ():
            if (shape := self._shapes.get(name or names[0])) is None:
                parts.append(nominal.repeat(_PERIOD_COUNT, axis=2))
                continue
            values = apply_shape(shape, nominal, element.get_reactive_ratio())
            if self._time_axis_by_mode.setdefault(mode, shape.time_axis) != shape.time_axis:
                values[:] = np.stack([values.min(axis=(1, 2)), values.max(axis=(1, 2))]).T[
                    ..., None
                ]
            parts.append(values)
        values = np.concatenate(parts, axis=2)
        values = np.concatenate([values, multiplier * values], axis=1)
        active_kw, reactive_kvar = np.stack([values.min(axis=1), values.max(axis=1)], axis=1)
        return np.asarray(active_kw + 1j * reactive_kvar)


def apply_shape(shape: _Shape, nominal: Float64Array, reactive_ratio: float) -> Float64Array:
    """Return kW and kvar along a new first axis."""
    reactive = shape.reactive
    if reactive is None:
        reactive = shape.active * (reactive_ratio if shape.is_actual else 1)
    return np.asarray([shape.active, reactive]) * (1.0 if shape.is_actual else nominal)


def read_shape(shape: Any, convert: Callable[[list[float]], Float64Array]) -> _Shape | None:
    if not (point_count := shape.Npts()):
        return None
    reactive, interval_s = shape.QMult(), shape.SInterval()
    has_reactive = len(reactive) > 1 or any(reactive)  # the engine returns [0] for none
    return _Shape(
        active=convert(shape.PMult()),
        reactive=convert(reactive) if has_reactive else None,
        is_actual=shape.UseActual(),
        time_axis=(point_count, interval_s) if interval_s else tuple(shape.TimeArray()),
    )


def _compute_period_extremes(multipliers: list[float]) -> Float64Array:
    values = np.array(multipliers)
    starts = np.arange(_PERIOD_COUNT) * len(values) // _PERIOD_COUNT
    return np.stack([np.minimum.reduceat(values, starts), np.maximum.reduceat(values, starts)])
