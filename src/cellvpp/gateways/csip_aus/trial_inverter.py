"""A `py20305` connector that simulates a solar inverter. The gateway never imports it."""

import time
from typing import Any, Final

from py20305.connectors.print_demo import PrintDemoConnector

_MODES: Final = 0x48  # opModEnergize and opModFixedVar


class TrialInverter(PrintDemoConnector):  # type: ignore[misc]
    """Generates `solar_w` within its limits, at a home without load. It prints each limit."""

    def __init__(self, solar_w: int) -> None:
        super().__init__()
        self._solar_w = solar_w
        self._limits_w: dict[str, float | None] = {"export": 0, "generation": None}
        self._is_energised = True

    @property
    def power_w(self) -> float:
        limits_w = [limit_w for limit_w in self._limits_w.values() if limit_w is not None]
        return min([self._solar_w, *limits_w]) * self._is_energised

    def reading_overrides(self) -> None:
        """Use the standard reading types."""

    async def fetch_monitoring(self) -> dict[str, Any]:
        return {"W": self.power_w, "Var": 0, "Hz": 50, "V": 234.6}

    async def fetch_nameplate(self) -> dict[str, Any]:
        return {"WMaxRtg": self._solar_w, "CtrlModes": _MODES}

    async def fetch_configuration(self) -> dict[str, Any]:
        return {"WMax": self._solar_w, "CtrlModes": _MODES}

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
