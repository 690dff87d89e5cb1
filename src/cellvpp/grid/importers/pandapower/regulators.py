"""pandapower's `DiscreteTapControl` of a two-winding transformer."""

import json
import math
from typing import Any

from cellvpp.grid.importers.network import Network, TapControl
from cellvpp.grid.importers.pandapower.decoding import get_class_name, unwrap_value
from cellvpp.grid.importers.pandapower.row import Row


class RegulatorReader:
    def __init__(self, network: Network, net: Any) -> None:
        self._network, self._net = network, net
        self._bands_pu: dict[int, list[float]] = {}  # by transformer

    def try_read_controller(self, row: Row) -> bool:
        """Return whether `row` is the first control of one transformer's low-voltage side."""
        if get_class_name(row.values["object"]) != "DiscreteTapControl":
            return False
        state = json.loads(row.values["object"]["_object"])
        index = unwrap_value(state.get("element_index"))
        is_supported = (state.get("element"), state.get("side")) == ("trafo", "lv")
        if not (is_supported and isinstance(index, int)) or index in self._bands_pu:
            return False
        self._bands_pu[index] = [unwrap_value(state[f"vm_{end}_pu"]) for end in ("lower", "upper")]
        return True

    def take_control(self, row: Row) -> TapControl | None:
        """Return the control of the transformer in `row`, and move its tap to neutral."""
        if row.index not in self._bands_pu:
            return None
        get, side = row.get_number, row.values.get("tap_side")
        if (
            row.values.get("tap_changer_type") != "Ratio"
            or get("tap_step_degree", 0)
            or side not in ("hv", "lv")
        ):
            description = "a regulator without a tap_side and a tap_changer_type of Ratio"
            self._network.add_unmodelled(description, row.name, row.buses[1])
            return None
        base_v = 1000 / math.sqrt(3) * self._net.bus.vn_kv.get(row.values["lv_bus"], math.nan)
        (min_pu, max_pu), neutral = self._bands_pu[row.index], get("tap_neutral")
        control = TapControl(
            tap_step=get("tap_step_percent") / 100,
            min_voltage_v=min_pu * base_v,
            max_voltage_v=max_pu * base_v,
            min_tap=get("tap_min") - neutral,
            max_tap=get("tap_max") - neutral,
            initial_tap=get("tap_pos", neutral) - neutral,
            is_input_tapped=side == "hv",
        )
        self._network.assumptions.add(f"a tap moves after {control.delay_s:g} s", row.name)
        row.values["tap_pos"] = neutral
        return control
