"""The supplies, regulators and substation ratings of a traced network."""

from collections.abc import Sequence
from typing import Final

import numpy as np

from cellvpp.grid.equipment import Charging, Compensation, Regulators, Substations, Supplies
from cellvpp.grid.importers.network import ALL_PHASES
from cellvpp.grid.importers.radial import TracedBus
from cellvpp.numerics.arrays import PHASORS, ComplexArray, Float32Array, Float64Array

# A cell whose no-load voltage is further than this from nominal has another nominal voltage.
MAX_NOMINAL_DEVIATION_PU: Final = 0.15
_MAX_STANDARD_DEVIATION_PU: Final = 0.06
_MAX_SUBSTATION_RATIO: Final = 0.75  # a transformer with a ratio nearer to 1 is a line regulator
_SPLIT_PHASE_V: Final = 120.0
_COMMERCIAL_V: Final = 277.0


def choose_nominal_voltages_v(buses: Sequence[TracedBus], default_v: float) -> Float64Array:
    """Return `default_v` for each bus, unless it is far from that and near another standard.

    277 V can also be a wrong tap, so it needs a 120 V bus or a transformer that is rated for it.
    """
    voltage_v = np.array([bus.voltage_v for bus in buses])
    rated_v = np.array([buses[bus.cell_root].branch.rated_voltage_v for bus in buses])
    nominal_v = np.full(len(buses), default_v, np.float64)
    is_far = abs(voltage_v / default_v - 1) > MAX_NOMINAL_DEVIATION_PU
    is_split_phase, is_commercial = (
        abs(voltage_v / standard_v - 1) <= _MAX_STANDARD_DEVIATION_PU
        for standard_v in (_SPLIT_PHASE_V, _COMMERCIAL_V)
    )
    is_commercial &= is_split_phase.any() | np.isclose(rated_v, _COMMERCIAL_V, rtol=0.01)
    nominal_v[is_far & is_split_phase] = _SPLIT_PHASE_V
    nominal_v[is_far & is_commercial] = _COMMERCIAL_V
    return nominal_v


def tabulate_supplies(
    buses: Sequence[TracedBus], cell_roots: Sequence[int], default_v: float, has_grounding: bool
) -> Supplies:
    """`has_grounding` is whether the grid has a `Grounding` record, which needs true angles."""
    supplies = Supplies()
    if has_grounding or any(_needs_true_angles(bus) for bus in buses):
        supplies = Supplies(supplies.nominal_voltage_v, *compute_shifts_deg(buses, cell_roots))
    nominal_v = choose_nominal_voltages_v(buses, default_v).take(cell_roots)
    if (nominal_v != default_v).any():
        supplies = supplies._replace(nominal_voltage_v=nominal_v.astype(np.float32))
    return supplies


def compute_shifts_deg(buses: Sequence[TracedBus], indices: Sequence[int]) -> Float32Array:
    """Return the lead of each true no-load voltage over the model's, of shape (3, len(indices))."""
    phasors = np.array([buses[index].phasors for index in indices])
    return np.ascontiguousarray(np.angle(phasors / PHASORS, deg=True).round(3).T, np.float32)


def _needs_true_angles(bus: TracedBus) -> bool:
    branch = bus.branch
    return bool(branch.tap_control or (branch.turns_ratio and branch.connection is not None))


def tabulate_regulators(
    buses: Sequence[TracedBus], charging_rise_pu: Float64Array, charging_flow_var: Float64Array
) -> Regulators:
    """`charging_rise_pu` is the rise since the previous regulator, which joins the ratio."""
    if not any(bus.branch.tap_control for bus in buses):
        return Regulators()
    regulators = Regulators(*np.zeros((len(Regulators._fields), len(buses)), np.float32))
    for index, bus in enumerate(buses):
        if (control := bus.branch.tap_control) is None:
            continue
        base_ohm = bus.voltage_v**2 * max(bus.phases.bit_count(), 1) / 3
        values = control._asdict() | {
            "neutral_ratio": bus.tap_ratio / (1 - charging_rise_pu[index]),
            "charging_var": charging_flow_var[index],
            "min_voltage_pu": control.min_voltage_v / bus.voltage_v,
            "max_voltage_pu": control.max_voltage_v / bus.voltage_v,
            "sensed_angle_deg": np.angle(bus.phasors[control.sensed_phase], deg=True),
            "tap_reactance_pu": control.tap_reactance_ohm / base_ohm,
        }
        if control.is_per_phase:
            values["sensed_angle_deg"] = np.angle(bus.phasors[0], deg=True)
        for name, array in regulators._asdict().items():
            array[index] = values[name]
    return regulators


def tabulate_compensation(buses: Sequence[TracedBus]) -> Compensation:
    impedance_pu = np.zeros((3, len(buses)), np.complex64)
    for index, bus in enumerate(buses):
        if control := bus.branch.tap_control:
            impedance_pu[:, index] = np.divide(control.compensation_ohm, bus.voltage_v**2)
    parts = np.concatenate([impedance_pu.real, impedance_pu.imag])
    return Compensation(*parts) if parts.any() else Compensation()


def tabulate_charging(unbalanced_var: ComplexArray) -> Charging:
    parts = np.array([unbalanced_var.real, unbalanced_var.imag]).round(1).astype(np.float32)
    return Charging(*parts) if parts.any() else Charging()


def tabulate_substations(traced_buses: Sequence[TracedBus], indices: Sequence[int]) -> Substations:
    """Return the rows of the buses `indices`."""
    derating = np.array([traced_buses[bus].branch.reverse_derating for bus in indices], np.float32)
    is_busbar = np.array([_is_busbar(traced_buses, bus) for bus in indices])
    busbar = (is_busbar.cumsum() * is_busbar).astype(np.float32)
    arrays = {"reverse_derating": derating, "busbar": busbar}
    return Substations(**{name: array for name, array in arrays.items() if array.any()})


def _is_busbar(buses: Sequence[TracedBus], index: int) -> bool:
    bus = buses[index]
    while bus.branch.extends_busbar and bus.parent >= 0:
        bus = buses[bus.parent]
    return bus.phases == ALL_PHASES and (bus.branch.turns_ratio or 1) < _MAX_SUBSTATION_RATIO
