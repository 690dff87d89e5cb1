"""What the homes' controllers measure. Every value that a home sends comes from here."""

import numpy as np

from cellvpp.audit.power_flow import Injections
from cellvpp.audit.true_state import APPLIED, REMEMBERED, HomePowers
from cellvpp.market.home import DevicePowers
from cellvpp.numerics.arrays import (
    BATTERY,
    EV_CHARGER,
    SOLAR,
    BoolArray,
    Float32Array,
    Int32Array,
    Int64Array,
)
from cellvpp.numerics.compiler import inline_kernel, noalias_kernel
from cellvpp.numerics.vectorisation import narrow_int32
from cellvpp.simulator.field_settings import FieldModel
from cellvpp.simulator.fleet.actuation import get_devices, narrow_devices
from cellvpp.simulator.fleet.batteries import sum_energy_by_cell
from cellvpp.simulator.fleet.equipment import Equipment


class Sensors:
    """`powers` is the measured counterpart of `Equipment.powers`, as of `measure_powers`."""

    def __init__(
        self, equipment: Equipment, model: FieldModel, generator: np.random.Generator
    ) -> None:
        self._equipment = equipment
        self.measured_s = 0.0
        self.powers = equipment.powers
        gain_errors, voltage_errors = generator.uniform(-1, 1, (2, len(self.powers.load_w)))
        gain = (1 + model.meter_gain_error * gain_errors).astype(np.float32)
        self._battery_gain = gain[equipment.batteries.home]
        self._gain: Float32Array | None = None
        if model.meter_gain_error or model.availability_error:
            self._gain = gain
            self.powers = HomePowers(*map(np.zeros_like, equipment.powers))
        errors_mpu = np.rint(1000 * model.voltage_error_pu * voltage_errors)
        self._voltage_error_mpu = errors_mpu.astype(np.int8)
        self._false_voltages_mpu: dict[int, int] = {}  # by home
        self._net_export = np.zeros((2, len(gain)), np.float32)

    def measure_powers(self, availability_error_w: Int32Array, now_s: float) -> None:
        self.measured_s = now_s
        if self._gain is not None:
            _measure_powers(self._equipment.powers, availability_error_w, self._gain, self.powers)

    def measure_voltages_mpu(self) -> Int32Array:
        voltages_mpu = self._equipment.network.measure_home_voltages_mpu()
        voltages_mpu += self._voltage_error_mpu
        for home, voltage_mpu in self._false_voltages_mpu.items():
            voltages_mpu[home] = voltage_mpu
        return voltages_mpu

    def measure_battery_energy_wh(self, is_counted: BoolArray) -> Int32Array:
        """Return the stored and the storable energy of the marked homes, of shape (2, cells)."""
        batteries, table = self._equipment.batteries, self._equipment.table
        return sum_energy_by_cell(
            batteries, self._battery_gain * is_counted.take(batteries.home), table.home_start
        )

    def measure_usable_energy_wh(self, is_counted: BoolArray) -> Int32Array:
        """Return the energy above the owner's reserve, for each battery in the marked homes."""
        batteries = self._equipment.batteries
        indices = np.flatnonzero(is_counted.take(batteries.home))
        true_wh = (batteries.energy_wh[indices] - batteries.reserve_wh[indices]).clip(0)
        return np.asarray(self._battery_gain[indices] * true_wh, np.int32)

    def record_solution(self, injections: Injections, feeders: range) -> None:
        """A meter samples its power together with its voltage, which `feeders` have just got."""
        grid = self._equipment.grid
        cells = grid.mv.connection_start[[feeders.start, feeders.stop]]
        homes = slice(*grid.lv.connection_start[cells])
        self._net_export[0, homes] = injections.active_w[homes]
        self._net_export[1, homes] = injections.reactive_var[homes]

    def measure_net_export(self, homes: Int64Array) -> Int32Array:
        """Return the net active and reactive export of `homes`, of shape (2, homes)."""
        gain = np.float32(1) if self._gain is None else self._gain.take(homes)
        return np.asarray(gain * self._net_export.take(homes, axis=1), np.int32)

    def set_voltage_faults(self, readings_pu: dict[int, float | None]) -> None:
        """Fix the readings of some homes. None keeps a home's present reading."""
        self._false_voltages_mpu = {
            home: self.measure_voltages_mpu()[home] if pu is None else round(1000 * pu)
            for home, pu in readings_pu.items()
        }


@inline_kernel
def _apply_gain(true_w: int, gain: np.float32) -> np.int32:
    return np.int32(np.rint(np.float32(true_w) * gain))


@inline_kernel
def _measure_devices(
    true_w: DevicePowers, gain: np.float32, measured_w: Int32Array, home: int
) -> None:
    measured_w[BATTERY, home] = _apply_gain(true_w[BATTERY], gain)
    measured_w[EV_CHARGER, home] = _apply_gain(true_w[EV_CHARGER], gain)
    measured_w[SOLAR, home] = _apply_gain(true_w[SOLAR], gain)


@noalias_kernel
def _measure_powers(
    true: HomePowers,
    availability_error_w: Int32Array,
    gains: Float32Array,
    measured: HomePowers,
) -> None:
    """measured = gain * true, with the estimate of available solar in place of its true value."""
    for home in range(len(gains)):
        gain, error_w = gains[home], availability_error_w[home]
        battery_w, ev_charger_w, _ = get_devices(true.preferred_w, home)
        minimum_w, maximum_w = get_devices(true.minimum_w, home), get_devices(true.maximum_w, home)
        available_w = narrow_int32(maximum_w[SOLAR] + error_w)
        deficit_w = max(narrow_int32(true.load_w[home] - available_w), minimum_w[BATTERY])
        balancing_w = min(deficit_w, maximum_w[BATTERY]) if error_w else battery_w
        preferred_w = narrow_devices((balancing_w, ev_charger_w, available_w))
        highest_w = narrow_devices((maximum_w[BATTERY], maximum_w[EV_CHARGER], available_w))
        _measure_devices(preferred_w, gain, measured.preferred_w, home)
        _measure_devices(highest_w, gain, measured.maximum_w, home)
        _measure_devices(get_devices(true.actual_w, home), gain, measured.actual_w, home)
        measured.minimum_w[BATTERY, home] = _apply_gain(minimum_w[BATTERY], gain)
        measured.minimum_w[EV_CHARGER, home] = _apply_gain(minimum_w[EV_CHARGER], gain)
        measured.load_w[home] = _apply_gain(true.load_w[home], gain)
        measured.rounding_w[APPLIED, home] = _apply_gain(true.rounding_w[APPLIED, home], gain)
        measured.rounding_w[REMEMBERED, home] = _apply_gain(true.rounding_w[REMEMBERED, home], gain)
