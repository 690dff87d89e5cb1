"""pandapower's own power flow, for the comparison with the imported model."""

import math
import warnings
from collections.abc import Sequence
from typing import Any, Final

import numpy as np
import pandapower
import pandas

from cellvpp.grid.importers.network import DivergenceError, Load
from cellvpp.grid.importers.pandapower.decoding import create_empty_net
from cellvpp.grid.importers.pandapower.row import Row
from cellvpp.numerics.arrays import ComplexArray, Float64Array

_MAX_ITERATION_COUNT: Final = 100


class Engine:
    """A `PowerFlowEngine` for the sources, branches and shunts that the reader accepted."""

    def __init__(self, net: Any, bus_names: dict[int, str], phase_count: int) -> None:
        self._net, self._is_balanced = net, phase_count == 1
        self._bus_by_name = {name: index for index, name in bus_names.items()}
        self.rows: dict[str, list[Row]] = {"ext_grid": [], "line": [], "trafo": [], "shunt": []}

    def __call__(self, points: Sequence[Load], power_va: ComplexArray) -> Float64Array:
        buses = [self._bus_by_name[point.bus] for point in points]
        is_connected = np.array([point.phases for point in points])[:, None] >> np.arange(3) & 1
        shares = is_connected / is_connected.sum(axis=1, keepdims=True)
        # pandapower rejects a network with any exception type, `UserWarning` among them.
        try:
            with warnings.catch_warnings(action="ignore"):
                net = self._build_net(buses)
                voltage_pu = [self._solve(net, shares * case[:, None] / 1e6) for case in power_va]
        except Exception as error:
            raise DivergenceError(f"pandapower ({error})") from error
        base_v = 1000 / math.sqrt(3) * net.bus.vn_kv[buses].to_numpy(float)
        return np.asarray(voltage_pu * np.outer(base_v, np.ones(3)))

    def _build_net(self, load_buses: list[int]) -> Any:
        net = create_empty_net()
        net.update({key: self._net[key] for key in ("bus", "f_hz", "sn_mva")})
        for table, rows in self.rows.items():
            if rows:
                index = None if table == "ext_grid" else [row.index for row in rows]
                frame = pandas.DataFrame([row.values for row in rows], index)
                frame = frame.reindex(columns=net[table].columns.union(frame.columns, sort=False))
                net[table] = frame.fillna(math.nan).infer_objects()
        switch = self._net.switch
        net.switch = switch[
            (switch.et == "b")
            | (switch.et == "l") & switch.element.isin(net.line.index)
            | (switch.et == "t") & switch.element.isin(net.trafo.index)
        ].copy()
        net.user_pf_options = {
            "switch_rx_ratio": self._net.user_pf_options.get("switch_rx_ratio", 2),
            "consider_line_temperature": bool(self.rows["line"]),
        }
        table = "load" if self._is_balanced else "asymmetric_load"
        loads = pandas.DataFrame(0.0, range(len(load_buses)), net[table].columns)
        net[table] = loads.assign(bus=load_buses, scaling=1.0, in_service=True, type="wye")
        return net

    def _solve(self, net: Any, power_mva: ComplexArray) -> Float64Array:
        """Return the per-unit voltages at the loads for `power_mva`, of shape (loads, 3)."""
        options = {"numba": False, "max_iteration": _MAX_ITERATION_COUNT}
        if self._is_balanced:
            net.load["p_mw"], net.load["q_mvar"] = power_mva.real.sum(1), power_mva.imag.sum(1)
            pandapower.runpp(net, voltage_depend_loads=False, **options)
            return np.asarray(net.res_bus.loc[net.load.bus, ["vm_pu"]])
        net.asymmetric_load[["p_a_mw", "p_b_mw", "p_c_mw"]] = power_mva.real
        net.asymmetric_load[["q_a_mvar", "q_b_mvar", "q_c_mvar"]] = power_mva.imag
        pandapower.runpp_3ph(net, **options)
        columns = ["vm_a_pu", "vm_b_pu", "vm_c_pu"]
        return np.asarray(net.res_bus_3ph.loc[net.asymmetric_load.bus, columns])
