"""pandapower's power flow of a generated file, in a random state that the file allows."""

import math
import warnings

import numpy as np
import pandapower

from checks.reference.ac_solvers import DivergenceError, Solution

SOLVER_OPTIONS = ("algorithm", "init", "max_iteration", "tolerance_mva", "run_control")
CONSUMPTION_SIGNS = {
    "load": 1,
    "asymmetric_load": 1,
    "storage": 1,
    "shunt": 1,
    "sgen": -1,
    "asymmetric_sgen": -1,
}


class RandomStateSolver:
    """Most uncontrolled elements are on where they worsen a corner; the rest are on at random."""

    default_corner_count = None

    def __init__(self, net, connection_points, rng, solutions):
        self._net, self._solutions = net, solutions
        for option in SOLVER_OPTIONS:
            net.user_pf_options.pop(option, None)
        draw_interpretation(net, rng)
        self.is_balanced = net.asymmetric_load.empty
        self._homes = net.load if self.is_balanced else net.asymmetric_load
        index_by_name = dict(zip(self._homes.name, self._homes.index, strict=True))
        self._rows = [index_by_name[name] for name in connection_points]
        homes = self._homes.loc[self._rows]
        self._columns = [
            homes.filter(regex=pattern).columns for pattern in ("^p_(._)?mw$", "^q_(._)?mvar$")
        ]
        power_mva = homes[self._columns[0]].to_numpy() + 1j * homes[self._columns[1]].to_numpy()
        self._shares = (power_mva != 0) / (power_mva != 0).sum(axis=1, keepdims=True)
        self.file_load_va = 1e6 * homes.scaling.to_numpy() * power_mva.sum(axis=1)
        self._homes.loc[self._rows, homes.filter(like="const_").columns] = 0.0
        is_controlled = net.sgen.bus.isin(homes.bus)
        net.sgen.loc[is_controlled, net.sgen.filter(like="p_mw").columns] = 0.0
        self._states = list(draw_switching_states(net, rng, connection_points))
        self._interpretation = str(
            [
                net[table].filter(regex="^[pq]_|changer_type").to_numpy().tolist()
                for table in ("trafo", *CONSUMPTION_SIGNS)
            ]
        )
        self._buses = net.bus.index[net.bus.vn_kv < 1]
        self.home_nodes = self._buses.get_indexer(homes.bus)

    def solve(self, load_va, source_pu, is_high):
        state = np.concatenate([load_va, *(values[is_high] for *_, values in self._states)])
        key = self._interpretation, *state.tolist()
        if key not in self._solutions:
            for table, column, values in self._states:
                self._net[table][column] = values[is_high]
            load_mva = self._shares * np.asarray(load_va)[:, None] / 1e6
            self._homes.loc[self._rows, self._columns[0]] = load_mva.real
            self._homes.loc[self._rows, self._columns[1]] = load_mva.imag
            with warnings.catch_warnings(action="ignore"):
                self._solutions[key] = self._run_power_flow()
        return self._solutions[key]

    def _run_power_flow(self):
        net, suffix = self._net, "" if self.is_balanced else "_3ph"
        try:
            getattr(pandapower, f"runpp{suffix}")(net, numba=False)
        except pandapower.LoadflowNotConverged as error:
            raise DivergenceError("the pandapower power flow did not converge") from error
        voltage_pu = net[f"res_bus{suffix}"].filter(like="vm_").loc[self._buses]
        voltage_v = voltage_pu.mul(net.bus.vn_kv[self._buses] * 1000 / math.sqrt(3), axis=0)
        loading = [
            net[f"res_{table}{suffix}"].loading_percent
            / np.fmin(net[table].get("max_loading_percent", 100), 100)
            for table in ("line", "trafo")
        ]
        if self.is_balanced:  # the three-phase power flow has no results for switches
            loading.append(net.res_switch.loading_percent / 100)
            loading.append(list(self._list_fused_switch_loadings()))
        return Solution(voltage_v.to_numpy().ravel(), np.concatenate(loading))

    def _list_fused_switch_loadings(self):
        """pandapower gives no current for a bus switch with no impedance: sum what it supplies."""
        net = self._net
        for switch in net.switch[net.switch.et == "b"].itertuples():
            lines = net.res_line[net.line.from_bus == switch.element]
            power_mva = complex(lines.p_from_mw.sum(), lines.q_from_mvar.sum())
            bus = net.res_bus.loc[switch.element]
            voltage_kv = bus.vm_pu * net.bus.vn_kv[switch.element]
            current_ka = abs(power_mva + complex(bus.p_mw, bus.q_mvar)) / voltage_kv / math.sqrt(3)
            yield current_ka / switch.in_ka


def draw_interpretation(net, rng):
    """Choose a time step, and whether a tap with no changer type applies."""
    for controller in net.controller["object"]:
        controller.time_step(net, rng.integers(len(controller.data_source.df)))
    net.trafo["tap_changer_type"] = net.trafo.get("tap_changer_type")  # absent before format 3
    for column in net.trafo.filter(like="changer_type"):
        if rng.random() < 0.5:
            is_stated = net.trafo[column].isin(["Symmetrical", "Ideal"])
            net.trafo[column] = np.where(is_stated, net.trafo[column], "Ratio")


def draw_switching_states(net, rng, connection_points):
    """Yield a table, its switching column, and that column's values at low and high corners."""
    for table, sign in CONSUMPTION_SIGNS.items():
        frame, column = net[table], "step" if table == "shunt" else "scaling"
        size = np.fmax(frame[column], frame.get("max_step", np.nan)).to_numpy(float)
        is_consuming = sign * size * frame.filter(regex="^[pq]_").sum(axis=1).to_numpy(float) > 0
        is_flipped = rng.random((2, len(frame))) < 0.15
        values = size * (np.array([is_consuming, ~is_consuming]) ^ is_flipped)
        is_constant = frame.name.isin(connection_points) | ~frame.filter(regex="^[pq]_").any(axis=1)
        yield table, column, list(np.where(is_constant, 1.0, values))
