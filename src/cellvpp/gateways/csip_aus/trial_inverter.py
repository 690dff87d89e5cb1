"""`py20305` connectors that simulate a solar inverter or a battery. The gateway imports neither."""

import time
from typing import Any, Final

from py20305.connectors.print_demo import PrintDemoConnector

_MODES: Final = 0x48  # opModEnergize and opModFixedVar
_FIXED_POWER_MODE: Final = 0x80  # opModFixedW


class TrialInverter(PrintDemoConnector):  # type: ignore[misc]
    """Generates `solar_w` within its limits, at a home without load. It prints each limit."""

    def __init__(self, solar_w: int) -> None:
        super().__init__()
        self._rating_w = solar_w
        self._limits_w: dict[str, float | None] = {"export": 0, "generation": None}
        self._is_energised = True

    @property
    def power_w(self) -> float:
        limits_w = [limit_w for limit_w in self._limits_w.values() if limit_w is not None]
        return min([self._rating_w, *limits_w]) * self._is_energised

    def reading_overrides(self) -> None:
        """Use the standard reading types."""

    async def fetch_monitoring(self) -> dict[str, Any]:
        return {"W": self.power_w, "Var": 0, "Hz": 50, "V": 234.6}

    async def fetch_nameplate(self) -> dict[str, Any]:
        return {"WMaxRtg": self._rating_w, "CtrlModes": _MODES}

    async def fetch_configuration(self) -> dict[str, Any]:
        return {"WMax": self._rating_w, "CtrlModes": _MODES}

    async def update_connect(self, params: dict[str, Any]) -> None:
        if params["connected"] != self._is_energised:
            self._is_energised = params["connected"]
            print(f"time={time.time():.1f} is_energised={self._is_energised}", flush=True)

    async def update_exp_lim(self, params: dict[str, Any]) -> None:
        self._set_limit("export", params.get("exp_lim_w"))

    async def update_gen_lim(self, params: dict[str, Any]) -> None:
        self._set_limit("generation", params.get("gen_lim_w"))

    def _set_limit(self, name: str, limit_w: float | None) -> None:
        self._limits_w[name] = limit_w
        print(f"time={time.time():.1f} {name}_limit_w={limit_w} power_w={self.power_w}", flush=True)


class TrialBattery(TrialInverter):
    """Is idle, or follows `opModFixedW` within its limits. It prints each setpoint."""

    def __init__(self, battery_w: int, battery_wh: int) -> None:
        super().__init__(battery_w)
        self._capacity_wh, self._energy_wh = battery_wh, battery_wh / 2
        self._target_w, self._import_limit_w, self._updated_s = 0.0, 0.0, time.monotonic()

    @property
    def power_w(self) -> float:
        lowest_w = (
            -self._import_limit_w * self._is_energised * (self._energy_wh < self._capacity_wh)
        )
        return max(lowest_w, min(self._target_w, super().power_w * (self._energy_wh > 0)))

    async def fetch_nameplate(self) -> dict[str, Any]:
        return await super().fetch_nameplate() | {"CtrlModes": _MODES | _FIXED_POWER_MODE}

    async def fetch_configuration(self) -> dict[str, Any]:
        return await super().fetch_configuration() | {"CtrlModes": _MODES | _FIXED_POWER_MODE}

    async def fetch_status(self) -> dict[str, Any]:
        self._update_energy()
        charge = {
            "dateTime": int(time.time()),
            "value": round(10_000 * self._energy_wh / self._capacity_wh),
        }
        return dict(await super().fetch_status(), stateOfChargeStatus=charge)

    async def update_imp_lim(self, params: dict[str, Any]) -> None:
        self._import_limit_w = params.get("imp_lim_w") or 0

    async def update_fixed_w(self, params: dict[str, Any]) -> None:
        self._update_energy()
        self._target_w = params["WSetEna"] and params["WSet"] * self._rating_w / 100
        print(
            f"time={time.time():.1f} target_w={self._target_w:.0f} power_w={self.power_w}",
            flush=True,
        )

    def _update_energy(self) -> None:
        elapsed_s, self._updated_s = time.monotonic() - self._updated_s, time.monotonic()
        self._energy_wh = min(
            max(self._energy_wh - self.power_w * elapsed_s / 3600, 0), self._capacity_wh
        )
