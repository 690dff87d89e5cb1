"""The energy that each battery would have without a dispatch. Only the audit uses it.

Invariant: it differs from the real energy only from the home's first setpoint after a target that
is not zero, until `BASELINE_MEMORY_S` after the last such target that has addressed its cell.
In that time it follows the battery's own physics, inside the envelope that the home applies.
"""

import numpy as np

from cellvpp.audit.true_state import BASELINE_MEMORY_S, ControllerState, HomePowers, sum_devices
from cellvpp.market.home import clip_change, clip_to_envelope
from cellvpp.numerics.arrays import (
    BATTERY,
    EXPORT,
    IMPORT,
    SOLAR,
    BoolArray,
    Float32Array,
    Float64Array,
    Int32Array,
)
from cellvpp.numerics.compiler import borrowing_kernel, inline_kernel
from cellvpp.protocol.gateway_frames import Setpoints
from cellvpp.simulator.fleet.batteries import (
    Batteries,
    check_low_tariff,
    compute_battery_powers_w,
    compute_drained_wh,
    limit_shared_power_w,
)
from cellvpp.simulator.fleet.equipment import Equipment


class UndispatchedBatteries:
    def __init__(self, equipment: Equipment) -> None:
        self._equipment, home_start = equipment, equipment.table.home_start
        self.home = equipment.batteries.home
        self.cell = (home_start.searchsorted(self.home, side="right") - 1).astype(np.int32)
        self.energy_wh = np.full(len(self.home), np.nan)  # NaN while it is the real one
        self._target_end_s = np.full(len(home_start) - 1, -np.inf)
        self._target_sequence = np.zeros(len(home_start) - 1, np.int64)

    def record_target(self, frame: Setpoints, now_s: float) -> None:
        if not frame.is_zero_target:
            is_new = (frame.addressed != 0) & (frame.lease_id.sequence > self._target_sequence)
            self._target_sequence[is_new] = frame.lease_id.sequence
            is_ended = is_new & (self._target_end_s <= now_s)
            if is_ended.any():
                self.energy_wh[is_ended[self.cell]] = np.nan
            self._target_end_s[is_new] = now_s + BASELINE_MEMORY_S

    def integrate_powers(self, state: ControllerState, solar_time_s: float, now_s: float) -> None:
        """Call this before the equipment advances to `solar_time_s`."""
        equipment, is_active = self._equipment, self._target_end_s > now_s
        _integrate_powers(
            (equipment.batteries, equipment.powers, equipment.grid.site_ratings.inverter_kw),
            *(state, self.cell, is_active, self.energy_wh),
            *(equipment.solar_time_s, solar_time_s - equipment.solar_time_s),
        )

    def update_baselines(self) -> None:
        """Set `HomePowers.undispatched_shift_w`, after the equipment has advanced."""
        equipment = self._equipment
        devices = equipment.batteries, equipment.powers, equipment.grid.site_ratings.inverter_kw
        _store_shifts(devices, self.energy_wh, equipment.solar_time_s)


_Devices = tuple[Batteries, HomePowers, Float32Array]  # the last has any shared inverters, in kW


@inline_kernel
def _compute_powers_w(
    devices: _Devices, battery: int, energy_wh: float, is_low_tariff: bool
) -> tuple[int, int, int]:
    batteries, powers, inverter_kw = devices
    home = np.uint32(batteries.home[battery])
    powers_w = compute_battery_powers_w(batteries, powers, battery, energy_wh, is_low_tariff)
    if len(inverter_kw) and inverter_kw[home]:
        return limit_shared_power_w(powers_w, inverter_kw[home], powers.maximum_w[SOLAR, home])
    return powers_w


@borrowing_kernel
def _integrate_powers(
    devices: _Devices,
    state: ControllerState,
    cells: Int32Array,
    is_active: BoolArray,
    energy_wh: Float64Array,
    solar_time_s: float,
    elapsed_s: float,
) -> None:
    (batteries, powers, _), is_low_tariff = devices, check_low_tariff(solar_time_s)
    for battery in range(len(cells)):
        home, setpoint_w = batteries.home[battery], state.setpoint_w
        if not is_active[cells[battery]]:
            energy_wh[battery] = np.nan
            continue
        if np.isnan(energy_wh[battery]):
            if not (setpoint_w[0, home] | setpoint_w[1, home] | setpoint_w[2, home]):
                continue
            energy_wh[battery] = batteries.energy_wh[battery]
        minimum_w, preferred_w, maximum_w = _compute_powers_w(
            devices, battery, energy_wh[battery], is_low_tariff
        )
        total_w = sum_devices(powers.preferred_w, home) - powers.preferred_w[BATTERY, home]
        total_w += preferred_w
        limits_w = state.applied_w[EXPORT, home], state.applied_w[IMPORT, home]
        shift_w = clip_to_envelope(total_w, powers.load_w[home], *limits_w) - total_w
        power_w = preferred_w + clip_change(shift_w, preferred_w, minimum_w, maximum_w)
        energy_wh[battery] -= compute_drained_wh(power_w, elapsed_s)


@borrowing_kernel
def _store_shifts(devices: _Devices, energy_wh: Float64Array, solar_time_s: float) -> None:
    (batteries, powers, _), is_low_tariff = devices, check_low_tariff(solar_time_s)
    for battery in range(len(energy_wh)):
        home, shift_w = np.uint32(batteries.home[battery]), 0
        if not np.isnan(energy_wh[battery]):
            shift_w = _compute_powers_w(devices, battery, energy_wh[battery], is_low_tariff)[1]
            shift_w -= powers.preferred_w[BATTERY, home]
        powers.undispatched_shift_w[home] = shift_w
