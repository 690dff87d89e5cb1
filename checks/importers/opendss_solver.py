"""An OpenDSS script in its own engine, in one of the states that it allows.

Nothing here comes from the importer. Unlike the benchmarks' solver, it keeps the elements that are
not homes in operation, and includes neutral conductors in the loading.
"""

from contextlib import suppress

import numpy as np
import opendssdirect

from checks.reference.ac_solvers import MAX_LOW_VOLTAGE_V, DivergenceError, Solution

DEVICE_CLASSES = ("PVSystem.", "Storage.", "Generator.")
UNLOADED_BUS = "idle"  # a delta secondary with no customer, and so no voltage limit
OTHER_CONTROL_CLASSES = ["capcontrol", "expcontrol", "fuse", "invcontrol", "recloser", "relay"]
OTHER_CONTROL_CLASSES += ["storagecontroller", "swtcontrol"]


class StateSolver:
    """`list_state_commands(engine)` selects the state. Each home then draws constant power."""

    is_balanced = False

    def __init__(self, path, connection_points, list_state_commands):
        self._loads = [f"Load.{name}" for name in connection_points]
        self._engine = engine = opendssdirect.NewContext()
        engine.Basic.AllowChangeDir(False)
        engine.Basic.AllowEditor(False)
        engine.Basic.DataPath(str(path.parent))
        for command in path.read_text().splitlines():
            with suppress(opendssdirect.DSSException):  # such as a report with no solution
                engine.Text.Command(command)
        engine.Text.Command("makebuslist")
        engine.Solution.BuildYMatrix(opendssdirect.enums.YMatrixModes.WholeMatrix, True)
        is_on = engine.Solution.ControlMode() != opendssdirect.enums.ControlModes.Off
        self._has_regulators = is_on and engine.RegControls.Count() > 0
        self._disable_home_devices()
        self._widen_constant_power_ranges()
        for load in self._loads:  # at constant power, a low `kv` only makes the iteration diverge
            engine.Text.Command(f"edit {load} kv=1 model=1 vminpu=0.001 vlowpu=0.0001 vmaxpu=1000")
        if not is_on:
            engine.Text.Command("disable regcontrol.*")
        engine.Text.Commands(["set maxiterations=200", *list_state_commands(engine)])
        engine.Text.Command("set controlmode=off maxcontroliter=10 tolerance=1e-8")
        if self._has_regulators:  # only they act within a state
            engine.Text.Commands([f"disable {name}.*" for name in OTHER_CONTROL_CLASSES])
        engine.Solution.SolveSnap()
        has_solution = engine.Solution.Converged()
        self.file_load_va = has_solution * np.array(list(map(self._get_power_va, self._loads)))
        for load in self._loads:
            engine.Text.Command(f"edit {load} status=fixed kw=0 kvar=0")
        engine.Solution.SolveDirect()
        engine.Solution.SolveSnap()
        nodes = engine.Circuit.AllNodeNames()
        neutrals = [f"{node.partition('.')[0]}.4" for node in nodes]
        self._neutral = [nodes.index(node) if node in nodes else -1 for node in neutrals]
        voltage_v = self._get_voltages_v()
        self._is_low_voltage = (voltage_v > 100) & (voltage_v < MAX_LOW_VOLTAGE_V)
        self._is_low_voltage &= ~np.char.startswith(nodes, f"{UNLOADED_BUS}.")
        # The limits are per unit of 230 V, unless the whole circuit is a 120 V supply.
        is_120_v = (voltage_v[self._is_low_voltage] < 135).all()
        self._voltage_factor = 230 / 120 if is_120_v else 1.0
        self._is_line, self._is_transformer = (
            np.char.startswith(engine.PDElements.AllNames(), prefix)
            for prefix in ("Line.", "Transformer.")
        )

    def solve(self, load_va, source_pu, generation_share):
        engine = self._engine
        for load, power_kva in zip(self._loads, load_va / 1000, strict=True):
            engine.Text.Command(f"edit {load} kw={power_kva.real} kvar={power_kva.imag}")
        if self._has_regulators:
            engine.Text.Command("set controlmode=static maxcontroliter=100")
            with suppress(opendssdirect.DSSException):  # a tap that is wider than its band hunts
                engine.Solution.SolveSnap()
            engine.Text.Command("set controlmode=off")
        engine.Solution.SolveSnap()
        if not engine.Solution.Converged():
            raise DivergenceError("the OpenDSS power flow did not converge")
        percent = np.r_[
            np.compress(self._is_line, engine.PDElements.AllPctNorm(True)),
            np.compress(self._is_transformer, engine.PDElements.AllPctNorm(False)),
        ]
        voltage_v = self._voltage_factor * self._get_voltages_v()[self._is_low_voltage]
        return Solution(voltage_v, percent / 100)

    def _disable_home_devices(self):
        homes = set(map(self._get_connection, self._loads))
        for name in self._engine.Circuit.AllElementNames():
            if name.startswith(DEVICE_CLASSES) and self._get_connection(name) in homes:
                self._engine.Text.Command(f"disable {name}")

    def _widen_constant_power_ranges(self):
        """Outside its range, the engine replaces an element with an impedance for convergence."""
        for name in self._engine.Circuit.AllElementNames():
            if name.startswith(("Load.", *DEVICE_CLASSES)):
                self._engine.Circuit.SetActiveElement(name)
                max_pu = 1.1 * float(self._engine.Properties.Value("vmaxpu"))
                self._engine.Text.Command(f"edit {name} vminpu=0.51 vmaxpu={max_pu}")

    def _get_connection(self, name):
        self._engine.Circuit.SetActiveElement(name)
        element = self._engine.CktElement
        phases = frozenset(element.NodeOrder()) & {1, 2, 3} if element.Enabled() else None
        return element.BusNames()[0].partition(".")[0], phases

    def _get_power_va(self, name):
        self._engine.Circuit.SetActiveElement(name)
        return 1000 * np.array(self._engine.CktElement.Powers()).view(complex).sum()

    def _get_voltages_v(self):
        node_v = np.array([*self._engine.Circuit.AllBusVolts(), 0, 0]).view(complex)
        return abs(node_v[:-1] - node_v[self._neutral])
