"""Optional records of a grid. Each array is empty, which stands for zeros, or has every element."""

from typing import Any, Final, NamedTuple

import numpy as np

from cellvpp.numerics.arrays import BoolArray, ComplexArray, Float32Array, Float64Array

_EMPTY: Final = np.zeros(0, np.float32)


class Supplies(NamedTuple):
    """By cell. A shift is the angle by which a phase's true no-load voltage leads the model's."""

    nominal_voltage_v: Float32Array = _EMPTY  # line to neutral; 0 for that of the planning settings
    shift_a_deg: Float32Array = _EMPTY
    shift_b_deg: Float32Array = _EMPTY
    shift_c_deg: Float32Array = _EMPTY

    def get_shifts_deg(self) -> tuple[Float32Array, ...]:
        return self.shift_a_deg, self.shift_b_deg, self.shift_c_deg

    def get_nominal_voltage_v(self, cell: int, default_v: float) -> float:
        return float(self.nominal_voltage_v[cell : cell + 1].sum()) or default_v


class Regulators(NamedTuple):
    """By MV bus: the tap changer in its branch. The buses below it form its zone."""

    tap_step: Float32Array = _EMPTY  # of the tapped winding's turns; 0 if there is no regulator
    neutral_ratio: Float32Array = _EMPTY  # per-unit output over input voltage at tap 0
    min_voltage_pu: Float32Array = _EMPTY
    max_voltage_pu: Float32Array = _EMPTY
    min_tap: Float32Array = _EMPTY
    max_tap: Float32Array = _EMPTY
    initial_tap: Float32Array = _EMPTY
    delay_s: Float32Array = _EMPTY  # from leaving the band to the first step
    step_delay_s: Float32Array = _EMPTY  # between further steps
    is_input_tapped: Float32Array = _EMPTY  # 1 if more turns lower the output voltage
    is_per_phase: Float32Array = _EMPTY  # 1 for three units with independent taps
    sensed_angle_deg: Float32Array = _EMPTY  # of the sensed phase, or of phase A, at no load
    tap_reactance_pu: Float32Array = _EMPTY  # of a series winding, per squared tap
    charging_var: Float32Array = _EMPTY  # per phase, of the lines below; flows through that winding

    def select_buses(self, buses: np.typing.ArrayLike) -> "Regulators":
        return Regulators(*(array.take(np.asarray(buses)) for array in self))

    def compute_ratio(self, taps: np.typing.ArrayLike) -> Float64Array:
        """Return the per-unit output over input voltage at `taps`."""
        turns = 1 + self.tap_step * np.asarray(taps, np.float64)
        return np.asarray(self.neutral_ratio * turns ** (1 - 2 * self.is_input_tapped))

    def compute_taps(self, ratio: Float64Array) -> Float64Array:
        """Return the fractional taps, within their range, that are nearest to `ratio`."""
        taps = ((ratio / self.neutral_ratio) ** (1 - 2 * self.is_input_tapped) - 1) / self.tap_step
        return np.asarray(taps.clip(self.min_tap, self.max_tap))


class Compensation(NamedTuple):
    """By MV bus: its regulator's line drop compensator, on each phase that a control senses.

    The control keeps |V - (R + j X) I| in the band, for that phase's current I into the zone.
    """

    compensation_resistance_a_pu: Float32Array = _EMPTY
    compensation_resistance_b_pu: Float32Array = _EMPTY
    compensation_resistance_c_pu: Float32Array = _EMPTY
    compensation_reactance_a_pu: Float32Array = _EMPTY
    compensation_reactance_b_pu: Float32Array = _EMPTY
    compensation_reactance_c_pu: Float32Array = _EMPTY

    def get_impedance_pu(self, bus_count: int) -> ComplexArray:
        """Return R + j X, of shape (3, buses), on a base of 1 W per phase."""
        parts = np.array([np.resize(part, bus_count) for part in self], np.float64)
        return np.asarray(parts[:3] + 1j * parts[3:])


class Charging(NamedTuple):
    """By MV bus: the sum of Q u^2 over its phases, for line charging Q at the unit phasor u."""

    unbalanced_charging_real_var: Float32Array = _EMPTY
    unbalanced_charging_imaginary_var: Float32Array = _EMPTY

    def get_unbalanced_var(self, bus_count: int) -> ComplexArray:
        real_var, imaginary_var = (np.resize(part, bus_count) for part in self)
        return np.asarray(real_var + 1j * imaginary_var, np.complex128)


class Substations(NamedTuple):
    """By MV bus."""

    # The fraction of its branch's rating that is not available to power that flows to the source.
    reverse_derating: Float32Array = _EMPTY
    busbar: Float32Array = _EMPTY  # a unique number, if a substation's transformer supplies the bus
    supply_busbar: Float32Array = _EMPTY  # that number, at the first bus of each of its feeders


class VoltageMargins(NamedTuple):
    """By MV bus: the fractions by which its limits are inside those of the planning settings.

    Its base may differ from its nominal voltage, or it may supply load that is in no cell.
    """

    upper_voltage_margin: Float32Array = _EMPTY
    lower_voltage_margin: Float32Array = _EMPTY

    def compute_limits_pu(self, bus_count: int, max_pu: float, min_pu: float) -> Float64Array:
        """Return each bus's highest and lowest voltage, of shape (buses, 2)."""
        upper, lower = (np.resize(part, bus_count).astype(np.float64) for part in self)
        return np.column_stack([max_pu * (1 - upper), min_pu * (1 + lower)])


class Grounding(NamedTuple):
    """By MV bus: the zero-sequence network, of which `Grid.mv` has only the coupling to others.

    A bus is *grounded* if its zero sequence reaches a cell. A grid from an earlier release has no
    such record, and has the magnitude of that impedance added to its negative sequence.
    """

    is_grounded: Float32Array = _EMPTY  # 1 or 0
    has_delta_winding: Float32Array = _EMPTY  # 1 if its branch passes no zero sequence upstream
    zero_sequence_resistance_pu: Float32Array = _EMPTY  # of its branch
    zero_sequence_reactance_pu: Float32Array = _EMPTY
    bus_shift_a_deg: Float32Array = _EMPTY  # as in `Supplies`
    bus_shift_b_deg: Float32Array = _EMPTY
    bus_shift_c_deg: Float32Array = _EMPTY

    def mark_grounded(self, bus_count: int) -> BoolArray:
        return np.resize(self.is_grounded, bus_count).astype(np.bool_)

    def mark_joined(self, bus_count: int) -> BoolArray:
        """Mark the buses that share the zero sequence of their parent."""
        has_no_delta = np.resize(self.has_delta_winding, bus_count) == 0
        return np.asarray(self.mark_grounded(bus_count) & has_no_delta)

    def get_impedance_pu(self, bus_count: int) -> ComplexArray:
        resistance_pu = np.resize(self.zero_sequence_resistance_pu, bus_count)
        reactance_pu = np.resize(self.zero_sequence_reactance_pu, bus_count)
        return np.asarray(resistance_pu + 1j * reactance_pu, np.complex128)

    def get_shifts_deg(self) -> tuple[Float32Array, ...]:
        return self.bus_shift_a_deg, self.bus_shift_b_deg, self.bus_shift_c_deg


class Primaries(NamedTuple):
    """By cell: how its transformer connects to the feeder."""

    has_grounded_primary: Float32Array = _EMPTY  # 0 for a delta or line-to-line winding, else 1

    def mark_grounded(self, cell_count: int) -> BoolArray:
        return np.resize(self.has_grounded_primary, cell_count).astype(np.bool_)


class SiteRatings(NamedTuple):
    """By home: limits on several of its powers together. 0 stands for none."""

    inverter_kw: Float32Array = _EMPTY  # of one inverter for both its solar system and its battery
    site_import_limit_kw: Float32Array = _EMPTY  # on its devices and its load


class MeteredLoads(NamedTuple):
    """By home: its part of the load in its bus's `Forest.metered_power`.

    An import records it only where homes share a bus. Load that no home owns may be any home's.
    """

    metered_load_kw: Float32Array = _EMPTY


# By field of `Grid`: the record's type, and the kind of element that it describes.
EQUIPMENT_RECORDS: Final[dict[str, tuple[Any, str]]] = {
    "supplies": (Supplies, "cells"),
    "regulators": (Regulators, "mv_buses"),
    "charging": (Charging, "mv_buses"),
    "substations": (Substations, "mv_buses"),
    "compensation": (Compensation, "mv_buses"),
    "voltage_margins": (VoltageMargins, "mv_buses"),
    "grounding": (Grounding, "mv_buses"),
    "primaries": (Primaries, "cells"),
    "site_ratings": (SiteRatings, "homes"),
    "metered_loads": (MeteredLoads, "homes"),
}
