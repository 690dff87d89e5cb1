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
from cellvpp.numerics.compiler import inline_kernel, kernel, noalias_kernel
from cellvpp.numerics.vectorisation import narrow_int32
from cellvpp.simulator.field_settings import FieldModel
from cellvpp.simulator.fleet.actuation import get_devices, narrow_devices
from cellvpp.simulator.fleet.batteries import Batteries, sum_energy_by_cell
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
        self._voltages_mpu: Int32Array | None = None
        self._net_export = np.zeros((2, len(gain)), np.float32)

    def measure_powers(self, availability_error_w: Int32Array, now_s: float) -> None:
        self.measured_s = now_s
        if self._gain is not None:
            _measure_powers(self._equipment.powers, availability_error_w, self._gain, self.powers)

    def measure_voltages_mpu(self) -> Int32Array:
        """The result is shared until the next solution, so the caller must not modify it."""
        if self._voltages_mpu is None:
            self._voltages_mpu = self._equipment.network.measure_home_voltages_mpu()
            self._voltages_mpu += self._voltage_error_mpu
            for home, voltage_mpu in self._false_voltages_mpu.items():
                self._voltages_mpu[home] = voltage_mpu
        return self._voltages_mpu

    def measure_battery_energy_wh(self, is_counted: BoolArray) -> Int32Array:
        """Return the stored and the storable energy of the marked homes, of shape (2, cells)."""
        batteries, table = self._equipment.batteries, self._equipment.table
        return sum_energy_by_cell(
            batteries, self._battery_gain * is_counted.take(batteries.home), table.home_start
        )

    def measure_device_energies_wh(
        self, is_read: BoolArray, flat_indices: Int64Array
    ) -> Int32Array:
        """Return the stored and the storable energy for the results of `find_devices`."""
        batteries = self._equipment.batteries
        return _measure_device_energies_wh(batteries, self._battery_gain, is_read, flat_indices)

    def record_solution(self, injections: Injections, feeders: range) -> None:
        """A meter samples its power together with its voltage, which `feeders` have just got."""
        grid, self._voltages_mpu = self._equipment.grid, None
        cell_start, home_start = grid.mv.connection_start, grid.lv.connection_start
        homes = slice(home_start[cell_start[feeders.start]], home_start[cell_start[feeders.stop]])
        self._net_export[0, homes] = injections.active_w[homes]
        self._net_export[1, homes] = injections.reactive_var[homes]

    def measure_net_export(self, homes: Int64Array) -> Int32Array:
        """Return the net active and reactive export of `homes`, of shape (2, homes)."""
        gains = self._battery_gain[:0] if self._gain is None else self._gain
        return _measure_net_export(self._net_export, gains, homes)

    def set_voltage_faults(self, readings_pu: dict[int, float | None]) -> None:
        """Fix the readings of some homes. None keeps a home's present reading."""
        self._false_voltages_mpu = {
            home: self.measure_voltages_mpu()[home] if pu is None else round(1000 * pu)
            for home, pu in readings_pu.items()
        }
        self._voltages_mpu = None


@kernel
def _measure_device_energies_wh(
    batteries: Batteries, gains: Float32Array, is_read: BoolArray, flat_indices: Int64Array
) -> Int32Array:
    """Batteries are the first row of (KIND_COUNT, homes), and the other devices have no energy."""
    by_battery_wh, count = np.zeros((2, len(gains) + 1), np.int32), np.uint64(0)
    for battery in range(len(gains)):
        true_wh = max(batteries.energy_wh[battery] - batteries.reserve_wh[battery], 0.0)
        by_battery_wh[0, count] = gains[battery] * true_wh
        true_wh = max(batteries.capacity_wh[battery] - batteries.energy_wh[battery], 0.0)
        by_battery_wh[1, count] = gains[battery] * true_wh
        count += np.uint64(is_read[np.uint32(batteries.home[battery])])
    energy_wh, count = np.empty((2, len(flat_indices)), np.int32), np.uint64(0)
    for device in range(len(flat_indices)):
        is_battery = flat_indices[device] < len(is_read)
        energy_wh[0, device] = by_battery_wh[0, count] * is_battery
        energy_wh[1, device] = by_battery_wh[1, count] * is_battery
        count += np.uint64(is_battery)
    return energy_wh


@kernel
def _measure_net_export(
    net_export: Float32Array, gains: Float32Array, homes: Int64Array
) -> Int32Array:
    """`gains` is empty for exact meters."""
    measured = np.empty((2, len(homes)), np.int32)
    for index in range(len(homes)):
        home = np.uint64(homes[index])
        gain = gains[home] if len(gains) else np.float32(1)
        measured[0, index] = gain * net_export[0, home]
        measured[1, index] = gain * net_export[1, home]
    return measured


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
