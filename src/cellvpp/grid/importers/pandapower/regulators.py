"""pandapower's `DiscreteTapControl` of a two-winding transformer."""

import json
import math
from typing import Any

import numpy as np

from cellvpp.grid.importers.network import Network, TapControl
from cellvpp.grid.importers.pandapower.decoding import get_class_name, unwrap_value
from cellvpp.grid.importers.pandapower.row import Row


class RegulatorReader:
    def __init__(self, network: Network, net: Any) -> None:
        self._network, self._net = network, net
        self._bands_pu: dict[int, list[float]] = {}  # by transformer

    def try_read_controller(self, row: Row) -> bool:
        """Return whether `row` is a `DiscreteTapControl`, of one transformer or of a list."""
        if get_class_name(row.values["object"]) != "DiscreteTapControl":
            return False
        state = json.loads(row.values["object"]["_object"])
        keys = "element", "element_index", "side", "vm_lower_pu", "vm_upper_pu"
        for table, index, side, *band_pu in np.broadcast(
            *(_list_values(state[key]) for key in keys)
        ):
            refusals = {
                f"a tap control of table {table}": table != "trafo",
                f"a tap control of a transformer's {side} side": side != "lv",
                f"a second tap control of trafo {index}": index in self._bands_pu,
            }
            if description := next(filter(refusals.get, refusals), None):
                self._network.add_unmodelled(description, row.name)
            else:
                self._bands_pu[index] = band_pu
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


def _list_values(encoded: Any) -> list[Any]:
    content = unwrap_value(encoded)
    return list(map(unwrap_value, content)) if isinstance(content, list) else [content]
