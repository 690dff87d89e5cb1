"""An inverter, controlled through one function of model 704.

A battery follows `WSet`, and a solar inverter `WMaxLimPct`. Each function has an enable, a value, a
reversion timer, and the enable and value that apply when that timer ends. A write of the value
restarts the timer with the stored time, so all five are always written in one request.
"""

import asyncio
import math
import struct
from collections.abc import Callable
from typing import Final, NamedTuple

from cellvpp.gateways.sunspec.device_table import DeviceRow
from cellvpp.gateways.sunspec.devices import Device, UnsupportedDeviceError
from cellvpp.gateways.sunspec.modbus import DeviceError, Endpoint, ExceptionResponseError
from cellvpp.gateways.sunspec.points import Span, compute_scale, load_points
from cellvpp.gateways.sunspec.store import InverterRecord
from cellvpp.gateways.sunspec.timing import TIMER_ERROR_S, DeviceTiming
from cellvpp.runtime.clock import read_monotonic_s

SETTINGS_INTERVAL_S: Final = 30.0  # between reads of the ratings and the volt-var mode
TEST_TIMER_S: Final = 2
_MIN_STEP_COUNT: Final = 20
_CONTROLS: Final = load_points(704)
_ENABLED: Final = _CONTROLS["WSetEna"].symbols["ENABLED"]
_WATTS_MODE: Final = _CONTROLS["WSetMod"].symbols["WATTS"]
_DISCONNECTED: Final = load_points(701)["ConnSt"].symbols["DISCONNECTED"]
_VOLT_VAR_DISABLED: Final = load_points(705)["Ena"].symbols["DISABLED"]
_VOLT_VAR_BIT: Final = 1 << load_points(702)["CtrlModes"].symbols["VOLT_VAR"]
_IDENTITY_NAMES: Final = ("Mn", "Md", "Vr", "SN")
_MEASUREMENTS: Final = Span(701, ["ConnSt", "W", "LNV"])
_POWER_RATINGS: Final = (
    *("WMaxRtg", "WChaRteMaxRtg", "WDisChaRteMaxRtg"),
    *("WMax", "WChaRteMax", "WDisChaRteMax"),
)
_RATINGS: Final = Span(702, [*_POWER_RATINGS, "CtrlModes"])
_STORAGE: Final = Span(713, ["WHRtg", "SoC", "SoH"])
_VOLT_VAR: Final = Span(705, ["Ena"])


class _Function:
    """The points of the function whose value is `name`."""

    def __init__(self, name: str, fixed_values: dict[str, int]) -> None:
        self.name = name
        self.enable, self.reversion_enable = f"{name}Ena", f"{name}EnaRvrt"
        self.reversion, self.scale = f"{name}Rvrt", f"{name}_SF"
        self.timer, self.remaining = f"{name}RvrtTms", f"{name}RvrtRem"
        self.max_value = (
            1 << 16 * _CONTROLS[name].size - _CONTROLS[name].type.startswith("int")
        ) - 1
        self.fixed_values = fixed_values | {self.enable: _ENABLED, self.reversion_enable: _ENABLED}
        self.needed_names = [*self.fixed_values, name, self.reversion, self.timer]
        self.needed_names += [self.remaining, self.scale]
        names = list(_CONTROLS)
        names = names[names.index(self.enable) : names.index(self.timer) + 1]
        self.write_span = Span(704, names, is_scaled=False)
        self.read_span = Span(704, [*names, self.remaining, self.scale], is_scaled=False)


_FUNCTIONS: Final = {
    "battery": _Function("WSet", {"WSetMod": _WATTS_MODE}),
    "solar": _Function("WMaxLimPct", {}),
}


class ScaleError(DeviceError, UnsupportedDeviceError):
    """It ends a running session, and refuses a new one."""


class Command(NamedTuple):
    power_w: float  # a battery's setpoint, or a solar inverter's limit
    reversion_w: float
    deadline_s: float  # by which the inverter must have reverted


class _Write(NamedTuple):
    value: int  # in the function's registers
    reversion: int
    timer_s: int
    sent_s: float


class Inverter(Device):
    def __init__(
        self,
        row: DeviceRow,
        endpoint: Endpoint,
        record: InverterRecord,
        find_owner: Callable[[str, str], str],
        timing: DeviceTiming,
    ) -> None:
        """`find_owner` maps a kind and an identity to the name of a home that has it, if any."""
        super().__init__(row, endpoint)
        self._find_owner = find_owner
        self.power_read_s = -math.inf
        self.record, self._timing, self._function = record, timing, _FUNCTIONS[row.kind]
        self.is_connected = self.is_volt_var_disabled = False
        self.was_reset = False  # its session began with settings that no timer ends
        self.max_export_w = self.max_import_w = 0.0
        self.charge_fraction = self.capacity_wh = math.nan
        # As last read. A power is infinite if its function is disabled.
        self.shown_w = self.shown_reversion_w = math.inf
        self.is_write_shown = False  # a read since the last write agrees with it
        self._step_w = self._base_w = math.nan  # per register unit, and at 100%
        self._controls: dict[str, float] = {}
        self._write: _Write | None = None  # the last, while the device agrees with it
        self._settings_read_s = -math.inf
        self._failed_tests: dict[str, str] = {}  # the reason, by identity

    @property
    def written_w(self) -> float:
        """The setting of the last acknowledged write, or NaN if the device may have another."""
        return self._write.value * self._step_w if self._write else math.nan

    async def read_state(self) -> None:
        if read_monotonic_s() >= self._settings_read_s + SETTINGS_INTERVAL_S:
            await self._read_settings()
        await self._read_controls()
        if self.row.kind == "battery":
            storage = await self._read_span(_STORAGE)
            self.charge_fraction = storage["SoC"] / 100
            self.capacity_wh = storage["WHRtg"] * _select_lowest(100, storage["SoH"]) / 100
        values = await self._read_span(_MEASUREMENTS)
        if math.isnan(values["W"]):
            raise DeviceError("701.W is no longer valid")
        self.power_w, self.voltage_v = values["W"], values["LNV"]
        self.power_read_s = read_monotonic_s()
        self.is_connected = values["ConnSt"] != _DISCONNECTED

    def needs_write(self, command: Command) -> bool:
        """Return whether `command` changes a value or shortens the timer, or a renewal is due."""
        write, timing, now_s = self._write, self._timing, read_monotonic_s()
        planned = self._plan_write(command, now_s)
        if write is None or write[:2] != planned[:2]:
            return True
        if write.value == write.reversion:
            return False
        if timing.compute_latest_end_s(write.sent_s, write.timer_s) > command.deadline_s:
            return True
        remaining_s = write.sent_s + write.timer_s - now_s
        return remaining_s < min(timing.renewal_margin_s, planned.timer_s - 0.5)

    async def write_command(self, command: Command) -> None:
        def build_registers() -> list[int]:
            self._write, self.is_write_shown = self._plan_write(command, read_monotonic_s()), False
            return self._encode_write(self._write)

        try:
            await self._unit.write_registers(self._get_write_address(), build_registers)
        except DeviceError:
            self._write = None
            raise

    def _plan_write(self, command: Command, now_s: float) -> _Write:
        """Round towards zero. A timer of 0 would never end, so such a command reverts at once."""
        value, reversion = (math.trunc(round(each / self._step_w, 6)) for each in command[:2])
        timer_s = self._timing.compute_timer_s(command.deadline_s - now_s)
        return _Write(value if timer_s > 0 else reversion, reversion, max(timer_s, 1), now_s)

    def _encode_write(self, write: _Write) -> list[int]:
        function = self._function
        unused_values = dict.fromkeys(self._get_implemented_controls(), 0)
        return function.write_span.encode_values(
            unused_values
            | function.fixed_values
            | {
                function.name: write.value,
                function.reversion: write.reversion,
                function.timer: write.timer_s,
            }
        )

    def _get_implemented_controls(self) -> dict[str, int]:
        return {name: int(value) for name, value in self._controls.items() if not math.isnan(value)}

    def _get_write_address(self) -> int:
        return self._models[704][self._function.write_span.offset]

    async def _read_controls(self) -> None:
        function, requested_s = self._function, read_monotonic_s()
        self._controls = controls = await self._read_span(function.read_span)
        unit_w = self._base_w / 100 if self.row.kind == "solar" else 1
        self._step_w = compute_scale(controls[function.scale]) * unit_w
        if not _MIN_STEP_COUNT * self._step_w <= self._base_w < function.max_value * self._step_w:
            raise ScaleError(
                f"704.{function.scale} = {controls[function.scale]} cannot express its rating of "
                f"{self._base_w:g} W in {_MIN_STEP_COUNT} steps or more"
            )
        is_enabled = all(controls[name] == value for name, value in function.fixed_values.items())
        value, reversion = controls[function.name], controls[function.reversion]
        self.shown_w = value * self._step_w if is_enabled else math.inf
        self.shown_reversion_w = reversion * self._step_w if is_enabled else math.inf
        if (write := self._write) and (value, reversion) == write[:2] and is_enabled:
            remaining_s = controls[function.remaining]
            latest_s = self._timing.compute_latest_end_s(write.sent_s, write.timer_s)
            is_timed = remaining_s > 0 and requested_s + remaining_s <= latest_s
            self.is_write_shown = is_timed or value == reversion
        else:
            self.is_write_shown = False
        if not self.is_write_shown:
            self._write = None

    async def _read_settings(self) -> None:
        ratings = await self._read_span(_RATINGS)
        self._base_w = ratings["WMaxRtg"] if math.isnan(ratings["WMax"]) else ratings["WMax"]
        self.max_export_w = self._base_w
        if self.row.kind == "battery":
            self.max_export_w, self.max_import_w = (
                _select_lowest(self._base_w, ratings[name], ratings[f"{name}Rtg"])
                for name in ("WDisChaRteMax", "WChaRteMax")
            )
        modes, enable = ratings["CtrlModes"], (await self._read_span(_VOLT_VAR))["Ena"]
        lacks_mode = math.isnan(enable) and not math.isnan(modes) and not int(modes) & _VOLT_VAR_BIT
        self.is_volt_var_disabled = lacks_mode or enable == _VOLT_VAR_DISABLED
        self._settings_read_s = read_monotonic_s()

    async def _prepare_session(self) -> None:
        self._write, function = None, self._function
        needed_points = [(function.read_span, function.needed_names)]
        needed_points += [(_MEASUREMENTS, ["W"]), (_RATINGS, ["WMaxRtg"])]
        needed_points += [(_STORAGE, ["SoC"])] if self.row.kind == "battery" else []
        missing_names = [] if 1 in self._models else ["model 1"]
        for span, names in needed_points:
            missing_names += await self._list_missing_points(span, names)
        identity = await self._read_identity() if 1 in self._models else ""
        if not self.record.has_same_serial(identity) and (
            owner := self._find_owner(self.row.kind, identity)
        ):
            raise UnsupportedDeviceError(f"{identity} is the inverter of home {owner!r}")
        if missing_names == ["701.W"] and identity == self.record.tested_identity:
            raise DeviceError("701.W has no value")  # it has had one, so the inverter is asleep
        if missing_names:
            raise UnsupportedDeviceError(f"it lacks {', '.join(missing_names)}")
        if self.row.kind == "solar" and (await self._read_span(_STORAGE))["WHRtg"] > 0:
            raise UnsupportedDeviceError("it has storage, whose charging WMaxLimPct cannot limit")
        await self._read_settings()
        await self._read_controls()
        if identity != self.record.tested_identity:
            self.record.tested_identity = ""
            if reason := self._failed_tests.get(identity) or await self._run_reversion_test():
                self._failed_tests[identity] = reason
                raise UnsupportedDeviceError(f"it failed the reversion test: {reason}")
            self.record.tested_identity, self.record.refuted_power_on_w = identity, -1
        self.record.address = self.row.address
        if self._is_untimed() and math.isfinite(self.shown_w):  # it may be in its last second
            await asyncio.sleep(TIMER_ERROR_S)
            await self._read_controls()
        self.was_reset = self._is_untimed()

    def _is_untimed(self) -> bool:
        has_timer = self._controls[self._function.remaining] > 0
        return math.isinf(self.shown_w) or not (has_timer or self.shown_w == self.shown_reversion_w)

    async def _read_identity(self) -> str:
        points = [load_points(1)[name] for name in _IDENTITY_NAMES]
        count = points[-1].offset + points[-1].size
        registers = await self._unit.read_registers(self._models[1].start, count)
        data = struct.pack(f">{count}H", *registers)
        texts = [data[2 * point.offset : 2 * (point.offset + point.size)] for point in points]
        return " / ".join(text.rstrip(b"\0").decode(errors="replace") for text in texts)

    async def _run_reversion_test(self) -> str:
        """Set one register unit, and see it revert to 0. Return the reason of a failure, if any.

        Some devices count their timer down and keep the value. They get their settings back.
        """
        function, address = self._function, self._get_write_address()
        original_registers = function.write_span.encode_values(self._get_implemented_controls())
        registers = self._encode_write(_Write(1, 0, TEST_TIMER_S, 0.0))
        try:
            await self._unit.write_registers(address, lambda: registers)
        except ExceptionResponseError as error:
            if error.is_temporary:
                raise
            return f"a write of {function.enable} to {function.timer} got {error}"
        written_s = read_monotonic_s()
        end_s = written_s + TEST_TIMER_S + TIMER_ERROR_S
        was_applied, first_read_s = False, math.inf
        while True:
            is_last_read = read_monotonic_s() >= end_s
            await self._read_controls()
            first_read_s = min(first_read_s, read_monotonic_s())
            was_applied |= self.shown_w == self._step_w and self._controls[function.remaining] > 0
            if was_applied and self.shown_w == 0:
                return ""
            if is_last_read:
                break
            await asyncio.sleep(min(0.5, end_s - read_monotonic_s()))
        await self._unit.write_registers(address, lambda: original_registers)
        if not was_applied and first_read_s > written_s + TEST_TIMER_S - TIMER_ERROR_S:
            raise DeviceError("the reversion test's timer may have ended before the first read")
        if was_applied:
            return f"{function.name} did not become {function.reversion} when the timer ended"
        return f"{function.name} and {function.remaining} did not show the write"


def _select_lowest(*values: float) -> float:
    return min((value for value in values if not math.isnan(value)), default=math.nan)
