"""Comparison of a traced network with the power flow engine that its file was written for.

Both solve the network with no load, and then with seeded unbalanced injections at the loads and
devices. A difference means that the reader missed or misread something.
"""

from collections.abc import Collection
from typing import Final

import numpy as np

from cellvpp.grid.importers.grounding import compute_loop_gains
from cellvpp.grid.importers.network import (
    ALL_PHASES,
    SEQUENCE_PROJECTORS,
    ZERO_SEQUENCE,
    Defect,
    DivergenceError,
    Load,
    Network,
)
from cellvpp.grid.importers.radial import RadialNetwork
from cellvpp.numerics.arrays import PHASORS, ComplexArray, Float64Array

_INJECTION_COUNT: Final = 3
_PEAK_DEVIATION_PU: Final = 0.03  # injections are scaled to this voltage change on each feeder
_NO_LOAD_TOLERANCE_PU: Final = 5e-4
_RELATIVE_TOLERANCE: Final = 0.01  # of the largest voltage change in the same cell
# The model returns all current by the neutral, which overstates its impedance beside an earth path.
_EARTHED_NEUTRAL_TOLERANCE: Final = 0.1
_MEDIUM_VOLTAGE_TOLERANCE_PU: Final = 2e-3  # no home is there; it detects a missing ground
_SOLVER_TOLERANCE_PU: Final = 1e-5
_MAX_SWEEP_COUNT: Final = 50
# By phase mask. The last is for a three-phase shunt with no ground.
_SHUNT_MATRICES: Final = [
    *(np.diag(mask >> np.arange(3) & 1) for mask in range(ALL_PHASES)),
    np.eye(3) - SEQUENCE_PROJECTORS[ZERO_SEQUENCE],
]


def find_disagreements(
    network: Network, radial: RadialNetwork, skipped_roots: Collection[int | None]
) -> list[Defect]:
    """Return a defect for the worst bus of each cell where `network.engine` gives other voltages.

    `network` must have no other defect outside the cells of `skipped_roots`.
    """
    excluded_roots = {None, *skipped_roots}
    points = [
        Load(element.name, element.bus, 0j, element.phases)
        for elements in (network.loads, network.fixed_loads, network.devices)
        for element in elements
        if (root := radial.find_cell_root(element.bus)) not in excluded_roots
        and (root != -1 or element.phases != ALL_PHASES)
    ]
    if network.engine is None or not points:
        return []
    if network.phase_count == 3:  # a cell of three-phase loads needs a return path too
        by_root = {radial.find_cell_root(point.bus): point for point in points}
        points += [
            point._replace(phases=1) for point in by_root.values() if point.phases == ALL_PHASES
        ]
    model = _PowerFlow(network, radial, points)
    try:
        power_va = model.draw_injections()
        model_pu = model.solve(power_va)
        engine_pu = network.engine(points, power_va) / model.base_voltage_v[:, None]
    except DivergenceError as error:
        return [Defect("the power flow has no solution at light load", str(error), ())]
    error_pu = np.where(model.is_connected, abs(model_pu) - engine_pu, 0)
    error_pu[1:] -= error_pu[0]
    severity = np.nan_to_num(abs(error_pu) / _compute_tolerance_pu(model, model_pu), nan=np.inf)
    point_severity = severity.max(axis=(0, 2))
    worst_by_cell = {
        model.cell_root[index]: index
        for index in np.argsort(point_severity)
        if point_severity[index] > 1
    }
    defects = []
    for root, index in worst_by_cell.items():
        bus, difference_pu = points[index].bus, error_pu[:, index].flat[severity[:, index].argmax()]
        cause = "the imported model and the file's own engine give different voltages"
        supply = f" below {radial.buses[root].branch.name}" if root >= 0 else ""
        size = f"by {abs(difference_pu):.2g} pu" if abs(difference_pu) < 1 else "no solution"
        name = f"bus {bus}{supply} ({size})"
        defects.append(Defect(cause, name, (bus,)))
    return defects


class _PowerFlow:
    """A three-phase backward-forward sweep. Each bus's base is its no-load voltage."""

    def __init__(self, network: Network, radial: RadialNetwork, points: list[Load]) -> None:
        buses = radial.buses
        voltage_v = np.array([bus.voltage_v for bus in buses])
        self._point_bus = np.array([radial.get_bus(point.bus) for point in points])
        self._point_phases = np.array([point.phases for point in points])
        self._point_source = np.array([bus.source for bus in buses])[self._point_bus]
        self.cell_root = np.array([bus.cell_root for bus in buses])[self._point_bus]
        earthed_roots = [radial.find_cell_root(bus) or 0 for bus in network.earthed_neutral_buses]
        self.relative_tolerance = np.where(
            np.isin(self.cell_root, earthed_roots), _EARTHED_NEUTRAL_TOLERANCE, _RELATIVE_TOLERANCE
        )
        imbalance_pu = np.array([source.imbalance_pu for source in network.sources])
        self.source_imbalance_pu = imbalance_pu[self._point_source]
        self.base_voltage_v = voltage_v[self._point_bus]
        self.is_connected = self._point_phases[:, None] >> np.arange(3) & 1

        self._parent = np.array([bus.parent for bus in buses])
        depths: list[int] = []
        for bus in buses:
            depths.append(depths[bus.parent] + 1 if bus.parent >= 0 else 0)
        order = np.argsort(depths, kind="stable")
        self._levels = np.split(order, np.bincount(depths).cumsum()[:-1])
        source_pu = [network.sources[buses[root].source].voltage_pu for root in self._levels[0]]
        self._source_pu = np.outer(source_pu, PHASORS)[..., None]

        impedance_ohm = np.array([bus.branch.impedance_ohm for bus in buses])
        self._impedance_pu = impedance_ohm / voltage_v[:, None, None] ** 2
        self._voltage_transfer = np.array([bus.transfer for bus in buses])
        self._current_transfer = self._voltage_transfer.conj().swapaxes(1, 2)
        self._admittance_pu = np.zeros((len(buses), 3, 3), np.complex128)
        loop_gains = compute_loop_gains(network, radial)
        for shunt in network.shunts:
            if (index := radial.find_bus(shunt.bus)) is not None:
                admittance_pu = shunt.admittance_s * voltage_v[index] ** 2
                matrix = _SHUNT_MATRICES[shunt.phases]
                if shunt.is_grounded and shunt.phases == ALL_PHASES and loop_gains[index]:
                    matrix = np.eye(3)
                self._admittance_pu[index] += admittance_pu * matrix

    def draw_injections(self) -> ComplexArray:
        """Return consumed power of shape (cases, points). The first case is no load.

        The points of one cell and phase set share a power angle, so that their effects add up.
        """
        generator = np.random.default_rng(0)
        _, group = np.unique(8 * self.cell_root + self._point_phases, return_inverse=True)
        angle = generator.uniform(0, 2 * np.pi, (_INJECTION_COUNT, group.max() + 1))[:, group]
        power_va = generator.uniform(0.5, 1, angle.shape) * np.exp(1j * angle)
        power_va = np.vstack([np.zeros(len(group)), power_va])
        voltage_pu = self.solve(power_va, tolerance_pu=1e-12)
        peak_pu = np.full(self._point_source.max() + 1, 1e-9)
        np.maximum.at(peak_pu, self._point_source, abs(voltage_pu - voltage_pu[0]).max(axis=(0, 2)))
        return np.asarray(power_va * _PEAK_DEVIATION_PU / peak_pu[self._point_source])

    def solve(self, power_va: ComplexArray, tolerance_pu: float = 1e-7) -> ComplexArray:
        """Return the voltage phasors, of shape (cases, points, 3)."""
        load_va = np.zeros((len(self._parent), 3, len(power_va)), np.complex128)
        shares = self.is_connected / self.is_connected.sum(axis=1, keepdims=True)
        np.add.at(load_va, self._point_bus, shares[..., None] * power_va.T[:, None])
        voltage_pu = self._sweep_tree(np.zeros_like(load_va))
        for _ in range(_MAX_SWEEP_COUNT):
            current_va = np.conj(load_va / np.where(load_va == 0, 1, voltage_pu))
            current_va += self._admittance_pu @ voltage_pu
            previous_pu, voltage_pu = voltage_pu, self._sweep_tree(current_va)
            if abs(voltage_pu - previous_pu).max() < tolerance_pu:
                return np.asarray(voltage_pu[self._point_bus].transpose(2, 0, 1))
        raise DivergenceError("the imported model")

    def _sweep_tree(self, current_va: ComplexArray) -> ComplexArray:
        """Return the voltages for the drawn currents. Both have shape (buses, 3, cases)."""
        roots, *levels = self._levels
        for level in reversed(levels):
            upstream_va = self._current_transfer[level] @ current_va[level]
            np.add.at(current_va, self._parent[level], upstream_va)
        voltage_pu: ComplexArray = -self._impedance_pu @ current_va
        voltage_pu[roots] += self._source_pu
        for level in levels:
            voltage_pu[level] += self._voltage_transfer[level] @ voltage_pu[self._parent[level]]
        return voltage_pu


def _compute_tolerance_pu(model: _PowerFlow, model_pu: ComplexArray) -> Float64Array:
    """Return the permitted error of the no-load voltage, then of each case's change from it."""
    change_pu = (abs(model_pu - model_pu[0]) * model.is_connected).max(axis=(0, 2))
    peak_pu = np.zeros(model.cell_root.max() + 2)  # the last entry is for medium voltage
    np.maximum.at(peak_pu, model.cell_root, change_pu)
    tolerance_pu = np.full(model_pu.shape, _NO_LOAD_TOLERANCE_PU)
    tolerance_pu[1:] = (
        _SOLVER_TOLERANCE_PU + (model.relative_tolerance * peak_pu[model.cell_root])[:, None]
    )
    tolerance_pu[:, model.cell_root < 0] = _MEDIUM_VOLTAGE_TOLERANCE_PU
    tolerance_pu[0] += model.source_imbalance_pu[:, None]
    return tolerance_pu
