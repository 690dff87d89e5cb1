"""AC power flow of a user's network file, in OpenDSS or pandapower.

Nothing here comes from the importers or the envelope model: only connection point names.
"""

import math
from pathlib import Path
from typing import NamedTuple

import numpy as np

MAX_LOW_VOLTAGE_V = 1000


class DivergenceError(RuntimeError):
    """The power flow has no solution near nominal voltage."""


class Solution(NamedTuple):
    voltage_v: np.ndarray  # of every supplied low-voltage node, to neutral
    loading: np.ndarray  # of every branch: its highest current over its rating


def open_solver(path, connection_points):
    solver_type = PandapowerSolver if Path(path).suffix == ".json" else OpenDssSolver
    return solver_type(path, connection_points)


class OpenDssSolver:
    """Each connection point draws constant power, which includes the devices behind it."""

    is_balanced = False
    default_corner_count = None

    def __init__(self, path, connection_points):
        import opendssdirect

        self._names = connection_points
        self._engine = engine = opendssdirect.NewContext()
        engine.Basic.AllowChangeDir(False)
        engine.Text.Command(f'redirect "{Path(path).resolve()}"')
        for element_class in ("pvsystem", "storage", "invcontrol"):
            engine.Text.Command(f"batchedit {element_class}..* enabled=no")
        engine.Text.Command("batchedit load..* model=1 vminpu=0.3 vlowpu=0.2 vmaxpu=2")
        engine.Text.Command("set mode=snapshot controlmode=off tolerance=1e-8 maxiterations=200")
        self._source_pu = {source.Name(): source.PU() for source in engine.Vsources}
        file_kva = {load.Name(): complex(load.kW(), load.kvar()) for load in engine.Loads}
        self.file_load_va = np.array([1000 * file_kva[name] for name in connection_points])
        self._run_power_flow(np.zeros(len(connection_points)), None)
        nodes = engine.Circuit.AllNodeNames()
        index_by_node = {node: index for index, node in enumerate(nodes)}
        self._neutral = [index_by_node.get(node.partition(".")[0] + ".4", -1) for node in nodes]
        voltage_v = self._get_voltages_v()
        self._is_low_voltage = (voltage_v > 100) & (voltage_v < MAX_LOW_VOLTAGE_V)

    def solve(self, load_va, source_pu, generation_share):
        self._run_power_flow(load_va, source_pu)
        loading = np.array(self._engine.PDElements.AllPctNorm(False)) / 100
        return Solution(self._get_voltages_v()[self._is_low_voltage], loading)

    def _run_power_flow(self, load_va, source_pu):
        engine = self._engine
        for name, file_pu in self._source_pu.items():
            engine.Vsources.Name(name)
            engine.Vsources.PU(source_pu or file_pu)
        for name, power_va in zip(self._names, load_va, strict=True):
            engine.Loads.Name(name)
            engine.Loads.kW(power_va.real / 1000)
            engine.Loads.kvar(power_va.imag / 1000)
        engine.Solution.Solve()
        if not engine.Solution.Converged():
            engine.Solution.SolveDirect()  # the next solution must not start from these voltages
            raise DivergenceError("the OpenDSS power flow did not converge")

    def _get_voltages_v(self):
        phasors = np.append(np.array(self._engine.Circuit.AllBusVolts()).view(complex), 0)
        return np.abs(phasors[:-1] - phasors[self._neutral])


class PandapowerSolver:
    """As above. Other generators run at `generation_share`, and other loads at 1 minus that."""

    default_corner_count = 6  # a power flow takes 0.1 to 0.5 s

    def __init__(self, path, connection_points):
        import pandapower

        self._net = net = pandapower.from_json(str(path))
        self.is_balanced = net.asymmetric_load.empty
        self._run_power_flow = pandapower.runpp if self.is_balanced else pandapower.runpp_3ph
        self._divergence_error = pandapower.LoadflowNotConverged
        self._table = "load" if self.is_balanced else "asymmetric_load"
        loads = net[self._table]
        index_by_name = dict(zip(loads.name, loads.index, strict=True))
        self._rows = [
            index_by_name[name] if name in index_by_name else int(name.split()[-1])
            for name in connection_points
        ]
        homes = loads.loc[self._rows]
        active_mw, reactive_mvar = (
            homes.filter(regex=each).sum(axis=1) for each in ("^p_(._)?mw$", "^q_(._)?mvar$")
        )
        self.file_load_va = (1e6 * homes.scaling * (active_mw + 1j * reactive_mvar)).to_numpy()
        home_buses = loads.bus[self._rows]
        for devices in (net.sgen, net.storage):
            devices["in_service"] &= ~devices.bus.isin(home_buses)
        if not self.is_balanced:
            has_power = loads.loc[self._rows, ["p_a_mw", "p_b_mw", "p_c_mw"]].to_numpy() != 0
            self._phase_shares = has_power / has_power.sum(axis=1, keepdims=True)
        self._file_source_pu = net.ext_grid.vm_pu.copy()
        self._file_scaling = {table: net[table].scaling.copy() for table in ("load", "sgen")}
        self._buses = net.bus.index[net.bus.vn_kv * 1000 < MAX_LOW_VOLTAGE_V]
        self.home_nodes = self._buses.get_indexer(home_buses)

    def solve(self, load_va, source_pu, generation_share):
        net = self._net
        net.ext_grid["vm_pu"] = source_pu or self._file_source_pu
        net.sgen["scaling"] = self._file_scaling["sgen"] * generation_share
        net.load["scaling"] = self._file_scaling["load"] * (1 - generation_share)
        net.storage["p_mw"] = net.storage.p_mw.abs() * (-1 if generation_share else 1)
        self._set_loads(np.asarray(load_va) / 1e6)
        try:
            self._run_power_flow(net, numba=False)
        except self._divergence_error as error:
            raise DivergenceError("the pandapower power flow did not converge") from error
        suffix = "" if self.is_balanced else "_3ph"
        voltage_pu = net[f"res_bus{suffix}"].filter(like="vm_").loc[self._buses]
        voltage_v = voltage_pu.mul(net.bus.vn_kv[self._buses] * 1000 / math.sqrt(3), axis=0)
        loading = np.concatenate(
            [net[f"res_{table}{suffix}"].loading_percent for table in ("line", "trafo")]
        )
        return Solution(voltage_v.to_numpy().ravel(), loading / 100)

    def _set_loads(self, load_mva):
        loads = self._net[self._table]
        shares = (
            {"": 1}
            if self.is_balanced
            else dict(zip(("a_", "b_", "c_"), self._phase_shares.T, strict=True))
        )
        values = {"scaling": 1.0}
        for infix, share in shares.items():
            values |= {
                f"p_{infix}mw": share * load_mva.real,
                f"q_{infix}mvar": share * load_mva.imag,
            }
        for column, value in values.items():
            loads[column] = loads[column].astype(float)
            loads.loc[self._rows, column] = value
