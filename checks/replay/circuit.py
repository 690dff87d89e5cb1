"""A network's own OpenDSS file, with each home as one constant-power load."""

from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np
import opendssdirect

LOW_VOLTAGE_RANGE_V = (50, 1000)
NEUTRAL_NODE = 4


class Solution(NamedTuple):
    voltage_v: np.ndarray  # phase to neutral, in the order of `Circuit.node_names`
    home_voltage_v: np.ndarray  # the mean over each home's phases
    loading: np.ndarray  # current over normal rating, in the order of `Circuit.branch_names`


class Circuit:
    def __init__(self, path: Path, home_names: list[str], source_pu: float | None) -> None:
        self._engine = engine = opendssdirect.NewContext()
        engine.Basic.AllowChangeDir(False)
        engine.Text.Command(f'redirect "{path.resolve()}"')
        self._has_controls = engine.Solution.ControlMode() != opendssdirect.enums.ControlModes.Off
        engine.Text.Command("set mode=snapshot controlmode=off loadmult=1")
        engine.Text.Command("set tolerance=1e-6 maxiterations=200 maxcontroliter=100")
        # A node with no base must converge in relative terms, which a floating conductor cannot.
        engine.Text.Command("calcvoltagebases")
        if unknown := {name.lower() for name in home_names} - set(engine.Loads.AllNames()):
            raise ValueError(f"{path} has no load named {min(unknown)!r}")
        if source_pu:
            self.set_source_voltage(source_pu)
        home_buses = set()
        for name in home_names:
            engine.Loads.Name(name)
            home_buses.add(_strip_nodes(engine.CktElement.BusNames()[0]))
            for key, value in {"model": 1, "vlowpu": 0.2, "vminpu": 0.3, "vmaxpu": 2}.items():
                engine.Properties.Value(key, str(value))
            self.set_net_export(name, 0j)
        self._stop_home_devices(home_buses)
        engine.Solution.Solve()

        nodes = {name: index for index, name in enumerate(engine.Circuit.AllNodeNames())}
        self._neutrals = [nodes.get(f"{_strip_nodes(node)}.{NEUTRAL_NODE}", -1) for node in nodes]
        nodes_by_home = [self._list_phase_nodes(name) for name in home_names]
        self._home_nodes = [[nodes[node] for node in home] for home in nodes_by_home]
        no_load_v = self._get_voltages_v()
        self._is_low_voltage = no_load_v == no_load_v.clip(*LOW_VOLTAGE_RANGE_V)
        self.node_names = np.array(list(nodes))[self._is_low_voltage]
        self.branch_names = np.array(engine.PDElements.AllNames())

    def set_net_export(self, home_name: str, export_kva: complex) -> None:
        loads = self._engine.Loads
        loads.Name(home_name)
        loads.kW(-export_kva.real)
        loads.kvar(-export_kva.imag)

    def set_source_voltage(self, source_pu: float) -> None:
        for source in self._engine.Vsources:
            source.PU(source_pu)

    def set_taps(self, taps: dict[str, float]) -> None:
        for name, neutral_pu, step_pu in self._iterate_regulators():
            self._engine.Transformers.Tap(neutral_pu + taps[name] * step_pu)

    def settle_taps(self) -> dict[str, float]:
        """Let the regulators act, and return each one's steps from neutral, by transformer."""
        engine = self._engine
        if self._has_controls and engine.RegControls.Count():
            engine.Text.Commands(["set controlmode=static", "solve", "set controlmode=off"])
        return {
            name: (engine.Transformers.Tap() - neutral_pu) / step_pu
            for name, neutral_pu, step_pu in self._iterate_regulators()
        }

    def _iterate_regulators(self) -> Iterator[tuple[str, float, float]]:
        """Activate each tapped winding, and yield its name, its neutral tap and its step."""
        engine = self._engine
        for control in engine.RegControls if self._has_controls else ():
            transformer = engine.Transformers
            transformer.Name(control.Transformer())
            transformer.Wdg(control.TapWinding())
            step_pu = (transformer.MaxTap() - transformer.MinTap()) / transformer.NumTaps()
            neutral_pu = int(transformer.MinTap() > 0)  # a series winding's tap passes through 0
            yield f"Transformer.{transformer.Name()}", neutral_pu, step_pu

    def solve_power_flow(self) -> Solution | None:
        """Return None if the power flow does not converge."""
        engine = self._engine
        engine.Solution.Solve()
        if not engine.Solution.Converged():
            return None
        voltage_v = self._get_voltages_v()
        # For a line, include its neutral conductor. A transformer's rating is that of winding 1.
        percent = np.select(
            [np.char.startswith(self.branch_names, kind) for kind in ("Line.", "Transformer.")],
            [np.array(engine.PDElements.AllPctNorm(all_nodes)) for all_nodes in (True, False)],
        )
        home_voltage_v = np.array([voltage_v[nodes].mean() for nodes in self._home_nodes])
        return Solution(voltage_v[self._is_low_voltage], home_voltage_v, percent / 100)

    def _list_phase_nodes(self, load_name: str) -> list[str]:
        self._engine.Loads.Name(load_name)
        element = self._engine.CktElement
        bus = _strip_nodes(element.BusNames()[0])
        return [f"{bus}.{node}" for node in element.NodeOrder() if 0 < node < NEUTRAL_NODE]

    def _stop_home_devices(self, home_buses: set[str]) -> None:
        """A home's net export already includes its devices. Others run as the file states."""
        engine = self._engine
        for name in engine.Circuit.AllElementNames():
            if name.startswith(("PVSystem.", "Storage.", "Generator.")):
                engine.Circuit.SetActiveElement(name)
                if _strip_nodes(engine.CktElement.BusNames()[0]) in home_buses:
                    engine.CktElement.Enabled(False)

    def _get_voltages_v(self) -> np.ndarray:
        to_ground_v = np.array(self._engine.Circuit.AllBusVolts()).view(complex)
        return np.abs(to_ground_v - np.append(to_ground_v, 0)[self._neutrals])


def _strip_nodes(bus: str) -> str:
    return bus.partition(".")[0].lower()
