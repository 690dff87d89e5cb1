"""The load shapes of an OpenDSS file as profiles, each named after the load that it belongs to."""

from collections import defaultdict
from pathlib import Path
from typing import Any, Final, NamedTuple

import numpy as np

from cellvpp.errors import InputError
from cellvpp.grid.importers.opendss import open_script
from cellvpp.grid.importers.opendss.elements import Element
from cellvpp.grid.importers.opendss.shapes import MODES, apply_shape, read_shape
from cellvpp.grid.profiles import Profiles
from cellvpp.numerics.arrays import MAX_HOME_POWER_W, ComplexArray, Float64Array

_HOUR_S: Final = 3600


class _Series(NamedTuple):
    name: str
    power_kva: ComplexArray  # (points,)


def read_profiles(path: Path, is_solar: bool) -> list[Profiles]:
    """Return the profiles of the loads, or of the solar systems beside them, by time axis.

    A profile that leaves the range of a home, 0 to `MAX_HOME_POWER_W`, is omitted.
    """
    series_by_axis: dict[tuple[float, ...], list[_Series]] = defaultdict(list)
    with open_script(path) as script:
        engine = script.engine
        engine.Text.Command("makebuslist")
        names = engine.Circuit.AllElementNames()
        loads_by_node = defaultdict(list)
        for name in names:
            if name.startswith("Load."):
                node = _get_node(_activate_element(engine, name))
                loads_by_node[node].append(name.removeprefix("Load."))
        for name in names:
            if not name.startswith(("PVSystem.", "Generator.") if is_solar else "Load."):
                continue
            element = _activate_element(engine, name)
            shape_name = next(filter(None, map(element.get_text, MODES)), None)
            if not (shape_name and engine.CktElement.Enabled()):
                continue
            loads = loads_by_node[_get_node(element)] if is_solar else [name.removeprefix("Load.")]
            power_kva = _compute_power_kva(element, shape_name)
            if power_kva is not None and _is_in_range(1000 * power_kva.real):
                series = [_Series(load, power_kva) for load in loads]
                series_by_axis[_list_times_s(engine.LoadShape)] += series
    if not series_by_axis:
        raise InputError(f"{path} has no {'solar' if is_solar else 'load'} shape for any home")
    return [_stack_series(*item) for item in series_by_axis.items()]


def _activate_element(engine: Any, name: str) -> Element:
    engine.Circuit.SetActiveElement(name)
    bus, *nodes = engine.CktElement.BusNames()[0].lower().split(".")
    default_nodes = range(1, engine.CktElement.NumPhases() + 1)
    return Element(engine, name, [bus], [list(map(int, nodes or default_nodes))])


def _is_in_range(power_w: Float64Array) -> bool:
    return bool(power_w.min() >= 0 and power_w.max() <= MAX_HOME_POWER_W)


def _get_node(element: Element) -> tuple[str, frozenset[int]]:
    return element.buses[0], frozenset(element.list_phases())


def _compute_power_kva(element: Element, shape_name: str) -> ComplexArray | None:
    """Return kW + j kvar at each point, or None for an empty shape. Leave the shape active."""
    engine, reactive_ratio = element.engine, element.get_reactive_ratio()
    if element.name.startswith("PVSystem."):
        nominal = [element.get_number("Pmpp") * element.get_number("irradiance"), 0]
    else:
        nominal = [element.get_number("kW"), element.get_number("kvar")]
    multiplier = engine.Solution.LoadMult() if element.name.startswith("Load.") else 1
    engine.LoadShape.Name(shape_name)
    if (shape := read_shape(engine.LoadShape, np.array)) is None:
        return None
    active_kw, reactive_kvar = apply_shape(shape, np.array(nominal)[:, None], reactive_ratio)
    return np.asarray(multiplier * (active_kw + 1j * reactive_kvar))


def _list_times_s(shape: Any) -> tuple[float, ...]:
    """The engine puts the first point of a fixed interval one interval after midnight."""
    if interval_s := shape.SInterval():
        return tuple((interval_s * np.arange(1, shape.Npts() + 1)).tolist())
    return tuple(_HOUR_S * hour for hour in shape.TimeArray())


def _stack_series(times_s: tuple[float, ...], series: list[_Series]) -> Profiles:
    """Each point holds while it is the nearest one. The last point is also that of time 0."""
    starts_s = (np.array([0, *times_s[:-1]]) + times_s) / 2
    power_va = 1000 * np.stack([item.power_kva for item in series], axis=1).astype(np.complex64)
    names = [item.name for item in series]
    return Profiles(names, starts_s, times_s[-1] or np.inf, power_va.real, power_va.imag)
