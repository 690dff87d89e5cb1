"""How solar and battery inverters respond to the voltage that their own home measures.

Each response is a ramp between two voltage thresholds, followed by a first-order lag. Reactive
power has priority within an inverter's apparent power, which equals its rating in watts.
"""

import math
from typing import Final, NamedTuple

import numpy as np

from cellvpp.audit.true_state import ControllerState, HomePowers
from cellvpp.model.register import Register
from cellvpp.numerics.arrays import (
    BATTERY,
    DE_ENERGISED_W,
    EXPORT,
    SOLAR,
    BoolArray,
    Float32Array,
    Int32Array,
    Int64Array,
    Selection,
)
from cellvpp.numerics.compiler import inline_kernel, noalias_kernel
from cellvpp.numerics.vectorisation import narrow_int32
from cellvpp.simulator.fleet.actuation import (
    Baseline,
    compute_baseline,
    get_devices,
    narrow_devices,
)
from cellvpp.simulator.fleet.actuators import enforce_envelope

# The ramps.
SUPPLY_VAR: Final = 0
ABSORB_VAR: Final = 1
REDUCE_OUTPUT: Final = 2
REDUCE_CHARGING: Final = 3

# Region Australia A of AS/NZS 4777.2:2020. By ramp: the voltages at which it starts and ends, and
# its full effect as a fraction of the rating.
_THRESHOLDS_PU: Final = np.array([[220, 207], [240, 258], [253, 260], [215, 207]], np.float32) / 230
_FULL_EFFECTS: Final = (0.44, 0.6, 0.8, 0.8)

_TIME_CONSTANT_S: Final = 10 / 3  # 95% of a response within 10 s
# With a larger gain, a long physics step would oscillate where real inverters do not.
_MAX_STEP_GAIN: Final = 0.25


class InverterState(NamedTuple):
    solar_va: Int32Array  # (homes,)
    battery_va: Int32Array  # (homes,)
    effects: Float32Array  # (ramps, homes) the lag's output, as a fraction of the rating
    solar_limit_w: Int32Array  # (homes,)
    reactive_var: Float32Array  # (homes,) exported
    charger_step_w: Int32Array  # (homes,)
    is_energised: BoolArray  # (homes,)


class VoltageResponse:
    """The inverters of one shard."""

    def __init__(self, homes: Register, has_volt_var: BoolArray, has_volt_watt: bool) -> None:
        home_count = len(homes.solar_w)
        self.state = InverterState(
            homes.solar_w,
            homes.battery_w,
            np.zeros((len(_FULL_EFFECTS), home_count), np.float32),
            homes.solar_w.astype(np.int32),
            np.zeros(home_count, np.float32),
            homes.charger_step_w,
            np.ones(home_count, np.bool_),
        )
        self._time_s = -math.inf
        # (ramps, 2, homes) the start and the end, with one column while all homes share them.
        self._thresholds_pu = _THRESHOLDS_PU[..., None].copy()
        self._has_volt_var = has_volt_var
        self._ramps = [SUPPLY_VAR, ABSORB_VAR] * bool(has_volt_var.any())
        self._ramps += [REDUCE_OUTPUT, REDUCE_CHARGING] * has_volt_watt

    def set_thresholds(self, ramp: int, homes: Selection, start_pu: float, end_pu: float) -> None:
        """Give `homes` their own thresholds, which must differ."""
        shape = len(_FULL_EFFECTS), 2, len(self._has_volt_var)
        self._thresholds_pu = np.broadcast_to(self._thresholds_pu, shape).copy()
        self._thresholds_pu[ramp, 0, homes], self._thresholds_pu[ramp, 1, homes] = start_pu, end_pu

    def follow_voltages(self, voltage_mpu: Int32Array, now_s: float) -> None:
        elapsed_s, self._time_s = now_s - self._time_s, now_s
        gain = min(-math.expm1(-elapsed_s / _TIME_CONSTANT_S), _MAX_STEP_GAIN)
        for ramp in self._ramps:
            has_response = self._has_volt_var[: None if ramp <= ABSORB_VAR else 0]
            curve = self._thresholds_pu[ramp], _FULL_EFFECTS[ramp], has_response
            _follow_ramp(curve, voltage_mpu, gain, self.state.effects[ramp])

    def limit_powers(self, powers: HomePowers, state: ControllerState, has_ev_steps: bool) -> None:
        """Reduce `powers.actual_w`, and set the inverters' `solar_limit_w` and `reactive_var`."""
        is_limited = np.empty_like(self.state.is_energised)
        _mark_limited_homes(self.state, powers, state.applied_w, is_limited)
        _limit_powers(self.state, powers, state.applied_w, is_limited.nonzero()[0], has_ev_steps)


@noalias_kernel
def _follow_ramp(
    curve: tuple[Float32Array, float, BoolArray],
    voltage_mpu: Int32Array,
    gain: float,
    effects: Float32Array,
) -> None:
    """effect += gain * (full_effect * clip((V - start) / (end - start), 0, 1) - effect).

    `curve` has the thresholds, the full effect, and a mask of homes, which is empty for all.
    """
    thresholds_pu, full_effect, has_response = curve
    shared_pu, is_shared = (thresholds_pu[0, 0], thresholds_pu[1, 0]), thresholds_pu.shape[1] == 1
    for home in range(len(effects)):
        start_pu, end_pu = (
            shared_pu if is_shared else (thresholds_pu[0, home], thresholds_pu[1, home])
        )
        position = min(max((1e-3 * voltage_mpu[home] - start_pu) / (end_pu - start_pu), 0.0), 1.0)
        effect = effects[home] + gain * (full_effect * position - effects[home])
        effects[home] = effect * (effect > 1e-6)  # a decay would end as a slow subnormal number
    for home in range(len(has_response)):
        effects[home] *= np.float32(has_response[home])


@inline_kernel
def _compute_limit_w(rating_va: int, reactive_share: float, reduction: float) -> int:
    return np.int32(rating_va * min(math.sqrt(1 - reactive_share**2), 1 - reduction))  # type: ignore[return-value]


@inline_kernel
def _compute_limits_w(
    inverters: InverterState, powers: HomePowers, is_energised: bool, home: int
) -> tuple[np.float64, int, int, int]:
    """Return the exported var, and the largest solar output, discharge and charge."""
    effects = inverters.effects
    share = effects[SUPPLY_VAR, home] - effects[ABSORB_VAR, home]
    battery_va = narrow_int32(inverters.battery_va[home] * is_energised)
    is_running = is_energised & (powers.maximum_w[SOLAR, home] > 0)
    solar_va = narrow_int32(inverters.solar_va[home] * is_running)
    return (
        share * narrow_int32(solar_va + battery_va),
        _compute_limit_w(solar_va, share, effects[REDUCE_OUTPUT, home]),
        _compute_limit_w(battery_va, share, effects[REDUCE_OUTPUT, home]),
        _compute_limit_w(battery_va, share, effects[REDUCE_CHARGING, home]),
    )


@noalias_kernel
def _mark_limited_homes(
    inverters: InverterState, powers: HomePowers, limits_w: Int32Array, is_limited: BoolArray
) -> None:
    """|P| <= S min(sqrt(1 - (Q / S)^2), 1 - reduction). This also updates `inverters`."""
    for home in range(len(is_limited)):
        is_energised = inverters.is_energised[home] = limits_w[EXPORT, home] > DE_ENERGISED_W
        inverters.reactive_var[home], output_w, discharge_w, charge_w = _compute_limits_w(
            inverters, powers, is_energised, home
        )
        inverters.solar_limit_w[home] = output_w
        battery_w, _, solar_w = get_devices(powers.actual_w, home)
        is_limited[home] = (
            (solar_w > output_w) | (-charge_w > battery_w) | (battery_w > discharge_w)
        )


@noalias_kernel
def _limit_powers(
    inverters: InverterState,
    powers: HomePowers,
    limits_w: Int32Array,
    homes: Int64Array,
    has_ev_steps: bool,
) -> None:
    """Reduce the inverters of `homes` to their limits. Other devices keep to the envelope."""
    for home in homes:
        _, output_w, discharge_w, charge_w = _compute_limits_w(
            inverters, powers, inverters.is_energised[home], home
        )
        battery_w, ev_w, solar_w = get_devices(powers.actual_w, home)
        _, minimum_w, maximum_w, envelope = compute_baseline(powers, limits_w, home)
        battery_w = min(max(battery_w, -charge_w), discharge_w)
        limited = Baseline(
            narrow_devices((battery_w, ev_w, min(solar_w, output_w))),
            narrow_devices((max(minimum_w[BATTERY], -charge_w), ev_w, 0)),
            narrow_devices(
                (min(maximum_w[BATTERY], discharge_w), 0, min(maximum_w[SOLAR], output_w))
            ),
            envelope,
        )
        step_w = inverters.charger_step_w[home]
        power_w = enforce_envelope(limited, limited.power_w, step_w, has_ev_steps)
        powers.actual_w[0, home], powers.actual_w[1, home], powers.actual_w[2, home] = power_w
