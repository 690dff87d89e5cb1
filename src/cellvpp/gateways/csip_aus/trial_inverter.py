"""A `py20305` connector that simulates a solar inverter. The gateway never imports it."""

import time
from typing import Any

from py20305.connectors.print_demo import PrintDemoConnector


class TrialInverter(PrintDemoConnector):  # type: ignore[misc]
    """Generates `solar_w` within its limits, at a home without load. It prints each limit."""

    def __init__(self, solar_w: int) -> None:
        super().__init__()
        self._solar_w = solar_w
        self._limits_w: dict[str, float | None] = {"export": 0, "generation": None}

    @property
    def power_w(self) -> float:
        limits_w = [limit_w for limit_w in self._limits_w.values() if limit_w is not None]
        return min([self._solar_w, *limits_w])

    def reading_overrides(self) -> None:
        """Use the standard reading types."""

    async def fetch_monitoring(self) -> dict[str, Any]:
        return {"W": self.power_w, "Var": 0, "Hz": 50, "V": 234.6}

    async def update_exp_lim(self, params: dict[str, Any]) -> None:
        self._set_limit("export", params.get("exp_lim_w"))

    async def update_gen_lim(self, params: dict[str, Any]) -> None:
        self._set_limit("generation", params.get("gen_lim_w"))

    def _set_limit(self, name: str, limit_w: float | None) -> None:
        self._limits_w[name] = limit_w
        print(f"time={time.time():.1f} {name}_limit_w={limit_w} power_w={self.power_w}", flush=True)
