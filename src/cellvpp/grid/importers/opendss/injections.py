"""OpenDSS loads and devices, each with the whole range of power that the file gives it."""

import math
from typing import Any, Final

import numpy as np

from cellvpp.grid.importers.network import (
    Defect,
    Device,
    Load,
    Network,
    VoltageResponse,
    build_phase_mask,
)
from cellvpp.grid.importers.opendss.elements import PHASE_NODES, Element, ReturnPaths
from cellvpp.grid.importers.opendss.shapes import ShapeTable
from cellvpp.numerics.arrays import BATTERY, SOLAR, ComplexArray

_MAX_RATING_MISMATCH: Final = 1.05  # admits a 230 V load with the default VMaxpu on a 250 V supply
_MAX_EXPONENT: Final = 10
_CONSTANT_POWER_MODEL: Final = 1
_VOLTAGE_REGULATING_MODEL: Final = 3  # of a generator
_EXPONENTIAL_MODEL: Final = 4  # of a load
_POLYNOMIAL_MODEL: Final = 8  # of a load; the power of the remaining models grows as V^2 at most


class InjectionReader:
    def __init__(
        self, engine: Any, network: Network, paths: ReturnPaths, has_device_controls: bool
    ) -> None:
        self._network, self._paths = network, paths
        self._has_device_controls = has_device_controls
        self._shapes = ShapeTable(engine)

    def read_load(self, element: Element) -> None:
        name, model = element.name.partition(".")[2], element.get_number("model")
        phases = self._read_connection(element, name)
        multiplier = element.engine.Solution.LoadMult()
        range_va = 1000 * self._shapes.compute_range_kva(element, multiplier)
        if model == _EXPONENTIAL_MODEL:
            range_va.real *= self._compute_exponent_factor(element, "CVRwatts")
            range_va.imag *= self._compute_exponent_factor(element, "CVRvars")
        power_va, opposite_va = _split_extremes(range_va)
        profile_va = range_va[1].copy() if range_va.shape[1] > 1 else None
        bus, response = element.buses[0], self._read_voltage_response(element, model)
        if model == _POLYNOMIAL_MODEL:
            self._network.add_unmodelled("a ZIPV load", element.name, bus)
        self._network.loads.append(
            Load(
                name,
                bus,
                power_va,
                phases,
                opposite_va,
                profile_va,
                response,
                _is_line_to_line(element),
                round(element.get_number("NumCust")),
            )
        )

    def read_generator(self, element: Element) -> None:
        self._network.assumptions.add("generator, taken as solar", element.name)
        range_kva = self._shapes.compute_range_kva(element, element.engine.Solution.GenMult())
        if range_kva.real.min() < 0:
            description = "a generator that consumes power"
            self._network.add_unmodelled(description, element.name, *element.buses)
            load = Load(element.name, element.buses[0], -1000 * range_kva.real.min())
            self._network.fixed_loads.append(load)
        reactive_kvar = range_kva.imag.min(), range_kva.imag.max()
        self._add_device(element, SOLAR, max(range_kva.real.max(), 0), reactive_kvar)

    def read_solar(self, element: Element) -> None:
        panel_kw = element.get_number("Pmpp") * max(element.get_number("%Pmpp") / 100, 1)
        power_kw = min(element.get_number("kVA"), panel_kw)
        self._add_device(element, SOLAR, power_kw, self._list_inverter_kvar(element, power_kw))

    def read_battery(self, element: Element) -> None:
        percent = max(element.get_number("%kWRated"), element.get_number("%IdlingkW"), 100)
        power_kw = element.get_number("kWRated") * percent / 100
        peak_kvar = np.abs(self._list_inverter_kvar(element, power_kw)).max()
        energy_kwh = element.get_number("kWhRated")
        self._add_device(element, BATTERY, power_kw, (-peak_kvar, peak_kvar), energy_kwh)

    def _compute_exponent_factor(self, element: Element, property_name: str) -> float:
        """Return the most by which V^n exceeds V^2. Above `VMaxpu`, a load is an impedance."""
        exponent = element.get_number(property_name)
        if not 0 <= exponent <= _MAX_EXPONENT:
            description = f"{property_name} outside 0 to {_MAX_EXPONENT}"
            self._network.add_unmodelled(description, element.name, *element.buses)
            return 1
        return float(max(element.get_number("VMaxpu"), 1) ** max(exponent - 2, 0))

    def _list_inverter_kvar(self, element: Element, power_kw: float) -> tuple[float, float]:
        """Return two values that, with zero, span what an inverter generates with no control."""
        rating_kva = element.get_number("kVA")
        # `kvar` is the present output, which depends on the state for a fixed power factor.
        at_full_power_kvar = np.clip(
            power_kw * element.get_reactive_ratio(), -rating_kva, rating_kva
        )
        return element.get_number("kvar"), at_full_power_kvar

    def _add_device(
        self,
        element: Element,
        kind: int,
        power_kw: float,
        reactive_kvar: tuple[float, float],
        energy_kwh: float = 0.0,
    ) -> None:
        name, bus, model = element.name, element.buses[0], element.get_number("model")
        is_generator = name.startswith("Generator.")
        if model == _VOLTAGE_REGULATING_MODEL and is_generator:
            description = "a generator that regulates voltage"
            self._network.add_unmodelled_power(description, name, bus, has_active_power=False)
        elif model != _CONSTANT_POWER_MODEL:
            self._network.add_unmodelled("a device model other than constant power", name, bus)
        if not np.isfinite(reactive_kvar).all():
            self._network.add_unmodelled("a power factor of 0 or above 1", name)
        fixed_var = range_var = 1000 * max(*reactive_kvar, 0), 1000 * min(*reactive_kvar, 0)
        if self._has_device_controls and not is_generator:
            range_var = 1000 * element.get_number("kVA"), -1000 * element.get_number("kVA")
        self._network.devices.append(
            Device(
                name,
                bus,
                kind,
                power_w=1000 * power_kw,
                energy_wh=1000 * energy_kwh,
                phases=self._read_connection(element, name),
                reactive_var=range_var[0],
                opposite_var=range_var[1],
                voltage_response=self._read_voltage_response(element, model),
                is_line_to_line=_is_line_to_line(element),
                fixed_var=fixed_var,
            )
        )

    def _read_voltage_response(self, element: Element, model: float) -> VoltageResponse | None:
        """Above `VMaxpu`, the engine replaces constant power with an impedance.

        That aids convergence, and counts only where `kV` or `VMaxpu` is too low for the bus.
        """
        is_line_to_line = element.engine.CktElement.NumPhases() > 1
        voltage_v = 1000 * element.get_number("kV") / math.sqrt(3) ** is_line_to_line
        if _is_line_to_line(element):
            voltage_v /= math.sqrt(3)  # `align_phases` corrects this for a centre-tapped winding
        if is_constant_power := model == _CONSTANT_POWER_MODEL:
            voltage_v *= element.get_number("VMaxpu")
        if not voltage_v > 0:
            self._network.add_unmodelled("a kV or VMaxpu that is not positive", element.name)
            return None
        return VoltageResponse(voltage_v, is_constant_power * _MAX_RATING_MISMATCH * voltage_v)

    def _read_connection(self, element: Element, point_name: str) -> int:
        """Return the phase mask of a load or device."""
        bus, phases = element.buses[0], set(element.list_phases())
        phase_count, return_node = element.engine.CktElement.NumPhases(), element.nodes[0][-1]
        is_delta = phase_count > 1 and element.get_text("conn") == "delta"
        if is_delta and phase_count == len(phases) == 3:
            self._network.assumptions.add("delta connection, taken as balanced wye", element.name)
        elif _is_line_to_line(element):
            self._network.assumptions.add("line to line, so on two phases", element.name)
        elif len(phases) == 3 > phase_count:  # a skipped cell would reserve it as balanced
            cause = "unequal power on three phases is not modelled; define each winding separately"
            self._network.defects.append(Defect(cause, element.name, (bus,), is_skippable=False))
        elif is_delta or return_node in PHASE_NODES or len(phases) != phase_count:
            description = "a connection that is not phase to neutral"
            self._network.add_unmodelled(description, element.name, bus)
        else:
            self._paths.node_by_point[point_name] = return_node
            self._paths.returns.append((element.name, bus, return_node))
        return build_phase_mask(phases)


def _is_line_to_line(element: Element) -> bool:
    return len(element.nodes[0]) == len(set(element.list_phases())) == 2


def _split_extremes(range_va: ComplexArray) -> tuple[complex, complex]:
    """Return `power_va` and `opposite_va` of a `Load` that takes the values in `range_va`."""
    (power_w, opposite_w), (power_var, opposite_var) = (
        (values.max(), min(values.min(), 0)) if values.max() > 0 else (values.min(), 0)
        for values in (range_va.real, range_va.imag)
    )
    return complex(power_w, power_var), complex(opposite_w, opposite_var)
