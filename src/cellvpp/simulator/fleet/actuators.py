"""What the devices really do with their controller's commands."""

import numpy as np

from cellvpp.audit.true_state import APPLIED, REMEMBERED, ControllerState, HomePowers
from cellvpp.market.home import DevicePowers
from cellvpp.model.register import Register
from cellvpp.numerics.arrays import (
    EV_CHARGER,
    SOLAR,
    BoolArray,
    Float32Array,
    Int32Array,
)
from cellvpp.numerics.compiler import borrowing_kernel, inline_kernel, kernel, noalias_kernel
from cellvpp.numerics.sparse_arrays import create_sparse_zeros
from cellvpp.numerics.vectorisation import narrow_int32
from cellvpp.simulator.field_settings import FieldModel
from cellvpp.simulator.fleet.actuation import (
    Baseline,
    actuate_devices,
    add_changes,
    compute_baseline,
    compute_command,
    get_devices,
    shift_towards,
    sum_powers,
)
from cellvpp.simulator.fleet.response import DeviceResponse, compute_decay_s
from cellvpp.simulator.fleet.vehicles import round_down_charging


class Actuators:
    """Sets `powers.actual_w` for one shard."""

    def __init__(
        self, homes: Register, model: FieldModel, step_s: float, generator: np.random.Generator
    ) -> None:
        ratings_w = (homes.battery_w, homes.ev_charger_w, homes.solar_w)
        self._model, self._ev_homes = model, np.flatnonzero(homes.ev_charger_w).astype(np.int32)
        self._charger_step_w = homes.charger_step_w
        self._responses = [
            DeviceResponse(rating_w, span_s, step_s, generator)
            for rating_w, span_s in zip(ratings_w, model.response_s, strict=True)
        ]
        errors = model.availability_error * generator.uniform(-1, 1, len(homes.solar_w))
        self._availability_error = create_sparse_zeros(errors.shape, np.float32)
        if model.availability_error:
            self._availability_error[:] = errors
        # What each controller believes to be available, minus what is.
        self.availability_error_w = create_sparse_zeros(errors.shape, np.int32)
        self.decay_s = compute_decay_s(max(high_s for _, high_s in model.response_s), step_s)
        self._rank_seed = int(generator.integers(2**63))
        self.is_exact, self._failed_fraction = False, np.nan
        self.set_failed_fraction(0.0)

    def set_failed_fraction(self, fraction: float) -> None:
        """Make `fraction` of all devices unresponsive, in addition to those of the field model."""
        if fraction == self._failed_fraction:
            return
        self._failed_fraction = fraction
        model, generator = self._model, np.random.default_rng(self._rank_seed)
        fraction += model.unresponsive_fraction
        for response in self._responses:
            is_responsive = response.devices.is_responsive
            is_responsive[:] = generator.random(len(is_responsive), np.float32) >= fraction
        self.is_exact = not (
            fraction or self.decay_s or model.has_ev_current_steps or model.availability_error
        )

    def compute_slowest_response_s(self) -> Float32Array:
        """Return the longest response time of each home's devices."""
        slowest_s = np.zeros(len(self.availability_error_w), np.float32)
        for response in self._responses:
            homes = response.devices.home
            slowest_s[homes] = np.maximum(slowest_s[homes], response.get_response_times_s())
        return slowest_s

    def find_unresponsive_devices(self) -> BoolArray:
        """Mark the devices that ignore their commands, in shape (KIND_COUNT, homes)."""
        is_unresponsive = np.zeros((len(self._responses), len(self._charger_step_w)), np.bool_)
        for row, response in zip(is_unresponsive, self._responses, strict=True):
            row[response.devices.home] = ~response.devices.is_responsive
        return is_unresponsive

    def reset_homes(self, homes: Int32Array) -> None:
        for response in self._responses:
            response.reset_homes(homes)

    def update_powers(
        self, powers: HomePowers, state: ControllerState, now_s: float, is_step: bool
    ) -> None:
        if self.is_exact:
            actuate_devices(powers, state)
            return
        change_w = _compute_changes(powers, state)
        for response, row_w in zip(self._responses, change_w, strict=True):
            response.follow_commands(row_w, now_s, is_step)
        has_steps = self._model.has_ev_current_steps
        errors = self._availability_error, self.availability_error_w
        _apply_changes(powers, state, change_w, *errors, self._charger_step_w, has_steps)
        if has_steps:
            _round_lapsed_baselines(powers, state, self._ev_homes, self._charger_step_w)


@kernel
def _compute_changes(powers: HomePowers, state: ControllerState) -> Int32Array:
    """Return each device's command minus its baseline, of shape (KIND_COUNT, homes)."""
    change_w = np.empty(powers.actual_w.shape, np.int32)
    for home in range(len(powers.load_w)):
        baseline = compute_baseline(powers, state.applied_w, home)
        command_w = compute_command(baseline, get_devices(state.setpoint_w, home))
        change_w[0, home] = command_w[0] - baseline.power_w[0]
        change_w[1, home] = command_w[1] - baseline.power_w[1]
        change_w[2, home] = command_w[2] - baseline.power_w[2]
    return change_w


@inline_kernel
def _clip_magnitude(power_w: int, bound_w: int) -> int:
    return min(max(narrow_int32(power_w), narrow_int32(-bound_w)), narrow_int32(bound_w))


@inline_kernel
def enforce_envelope(
    baseline: Baseline, power_w: DevicePowers, step_w: int, has_steps: bool
) -> DevicePowers:
    """Shift `power_w` into the envelope, with the EV charger at its nearest permitted current."""
    _, minimum_w, maximum_w, envelope = baseline
    battery_w, ev_w, solar_w = shift_towards(baseline, power_w, sum_powers(power_w))
    nearest_w = narrow_int32(step_w // 2 - ev_w)
    charging_w = round_down_charging(
        min(nearest_w, narrow_int32(envelope[2] + battery_w + solar_w)), step_w
    )
    ev_w = narrow_int32(-charging_w) if has_steps else ev_w
    power_w = (battery_w, ev_w, solar_w)
    fixed = Baseline(
        power_w, (minimum_w[0], ev_w, minimum_w[2]), (maximum_w[0], ev_w, maximum_w[2]), envelope
    )
    return shift_towards(fixed, power_w, sum_powers(power_w))


@noalias_kernel
def _apply_changes(
    powers: HomePowers,
    state: ControllerState,
    change_w: Int32Array,
    availability_error: Float32Array,
    errors_w: Int32Array,
    step_w: Int32Array,
    has_steps: bool,
) -> None:
    """Set `powers.actual_w`, `powers.rounding_w` of leased homes, and the availability `errors_w`.

    A controller curtails from its estimate of the available power, so the estimate's error is also
    in the output. That error is at most the curtailment, so an uncurtailed inverter has none.
    """
    actual_w = powers.actual_w
    for home in range(len(errors_w)):
        baseline = compute_baseline(powers, state.applied_w, home)
        available_w = powers.maximum_w[SOLAR, home]
        battery_w, ev_w, solar_w = add_changes(baseline, get_devices(change_w, home))
        error_w = np.int32(availability_error[home] * np.float32(available_w))
        errors_w[home] = clipped_w = _clip_magnitude(int(error_w), available_w - solar_w)
        excess_w = narrow_int32(available_w - baseline.power_w[SOLAR])
        limited_w = min(narrow_int32(excess_w + clipped_w), narrow_int32(0))
        solar_w += _clip_magnitude(limited_w if excess_w > 0 else clipped_w, solar_w)
        actual_w[0, home], actual_w[1, home], actual_w[2, home] = enforce_envelope(
            baseline, (battery_w, ev_w, narrow_int32(solar_w)), step_w[home], has_steps
        )
        is_connected = has_steps & (powers.minimum_w[EV_CHARGER, home] != 0)
        rounding_w = _compute_rounding_w(baseline, step_w[home]) * is_connected
        powers.rounding_w[APPLIED, home] = powers.rounding_w[REMEMBERED, home] = rounding_w


@inline_kernel
def _compute_rounding_w(baseline: Baseline, step_w: int) -> int:
    rounded_w = enforce_envelope(baseline, baseline.power_w, step_w, True)
    return narrow_int32(sum_powers(rounded_w) - sum_powers(baseline.power_w))


@borrowing_kernel
def _round_lapsed_baselines(
    powers: HomePowers, state: ControllerState, ev_homes: Int32Array, step_w: Int32Array
) -> None:
    """Only a lapsed home remembers other limits than its applied ones."""
    for home in ev_homes:
        if not state.is_leased[home] and powers.minimum_w[EV_CHARGER, home]:
            baseline = compute_baseline(powers, state.remembered_w, home)
            powers.rounding_w[REMEMBERED, home] = _compute_rounding_w(baseline, step_w[home])
