"""Tracing a network from its sources into trees, with the topology defects found on the way."""

import math
from collections import defaultdict
from typing import Final, NamedTuple

import numpy as np

from cellvpp.grid.importers.network import (
    ALL_PHASES,
    RATED_SWITCH_OHM,
    SEQUENCE_PROJECTORS,
    Branch,
    Defect,
    Network,
    Source,
    TapControl,
    build_phase_mask,
    list_phases,
)
from cellvpp.grid.importers.switches import is_switch, transfer_switch_ratings
from cellvpp.numerics.arrays import PHASORS, ComplexArray, Float64Array

MAX_LOW_VOLTAGE_V: Final = 1100.0  # line to neutral
_IDENTITY: Final = np.eye(3, dtype=np.complex128)


class TracedBus(NamedTuple):
    name: str
    parent: int  # -1 at a source
    branch: Branch  # from the parent to this bus
    phases: int  # those with a supply
    voltage_v: float  # line to neutral, with no load, the source at 1 pu and regulators on target
    source: int  # index into `Network.sources`
    cell_root: int  # the first bus of its cell; -1 above low voltage
    phasors: ComplexArray = PHASORS  # (3,) the direction of each conductor's no-load voltage
    transfer: ComplexArray = _IDENTITY  # (3, 3) no-load voltages per those of the parent, in pu
    tap_ratio: float = 1.0  # of a regulated bus: its no-load voltage at tap 0, over `voltage_v`


class RadialNetwork:
    """The supplied buses in depth-first order. Buses joined by an unrated switch count as one."""

    def __init__(self, network: Network) -> None:
        self.buses: list[TracedBus] = []
        self.defects: list[Defect] = []
        self._index_by_name: dict[str, int] = {}
        self._fused_into: dict[str, str] = {}
        self._outgoing: dict[str, dict[str, list[Branch]]] = defaultdict(lambda: defaultdict(list))
        self._connect_branches(network)
        for source_index, source in enumerate(network.sources):
            if (bus := self.find_bus(source.bus)) is None:
                self._trace_source(source_index, source)
            else:
                names = f"{network.sources[self.buses[bus].source].name} and {source.name}"
                self.defects.append(Defect("two sources supply one network (a mesh)", names, ()))

    def find_bus(self, name: str) -> int | None:
        """Return the index of a bus, or None if it has no supply."""
        return self._index_by_name.get(self._resolve_name(name))

    def get_bus(self, name: str) -> int:
        """Return the index of a supplied bus."""
        return self._index_by_name[self._resolve_name(name)]

    def find_cell_root(self, name: str) -> int | None:
        """Return `cell_root` of a bus, or None if it has no supply."""
        bus = self.find_bus(name)
        return None if bus is None else self.buses[bus].cell_root

    def _resolve_name(self, name: str) -> str:
        while name in self._fused_into:
            name = self._fused_into[name]
        return name

    def _connect_branches(self, network: Network) -> None:
        branches = []
        for branch in transfer_switch_ratings(network):
            start, end = self._resolve_name(branch.from_bus), self._resolve_name(branch.to_bus)
            if not is_switch(branch):
                branches.append(branch)
            elif math.isfinite(branch.rating_a):
                impedance_ohm = RATED_SWITCH_OHM * _IDENTITY
                branches.append(branch._replace(impedance_ohm=impedance_ohm, extends_busbar=True))
            elif start != end:
                self._fused_into[end] = start
        for branch in branches:
            start, end = self._resolve_name(branch.from_bus), self._resolve_name(branch.to_bus)
            if start == end:
                network.assumptions.add("both ends on one bus, so left out", branch.name)
                continue
            self._outgoing[start][end].append(branch)
            self._outgoing[end][start].append(reverse_branch(branch))

    def _trace_source(self, source_index: int, source: Source) -> None:
        name = self._resolve_name(source.bus)
        supply = Branch(source.name, name, name, source.impedance_ohm, math.inf)
        origin = TracedBus(name, -1, supply, ALL_PHASES, source.base_voltage_v, source_index, -1)
        pending = [(-1, name, [supply])]
        while pending:
            parent, name, parallel = pending.pop()
            if name in self._index_by_name:
                self._report_loop(parallel[0], parent, self._index_by_name[name])
                continue
            index = self._index_by_name[name] = len(self.buses)
            above = self.buses[parent] if parent >= 0 else origin
            branch = self._merge_parallel(parallel)
            phases, gain, phasors, transfer = _trace_conductors(above, branch)
            voltage_v = above.voltage_v * gain * (branch.turns_ratio or 1.0)
            tap_ratio = 1.0
            if branch.tap_control and (target_v := branch.tap_control.target_v) > 0:
                tap_ratio, voltage_v = voltage_v / target_v, target_v
                transfer = tap_ratio * transfer
            starts_cell = above.cell_root < 0 and voltage_v <= MAX_LOW_VOLTAGE_V
            cell_root = index if starts_cell else above.cell_root
            self.buses.append(
                TracedBus(
                    name,
                    parent,
                    branch,
                    phases,
                    voltage_v,
                    source_index,
                    cell_root,
                    phasors,
                    transfer,
                    tap_ratio,
                )
            )
            pending.extend(
                (index, neighbour, branches)
                for neighbour, branches in reversed(self._outgoing[name].items())
                if neighbour not in self._index_by_name
            )

    def _report_loop(self, closing_branch: Branch, first: int, second: int) -> None:
        names = [closing_branch.name]
        buses = []
        while first != second:
            first, second = sorted((first, second))
            names.append(self.buses[second].branch.name)
            buses.append(self.buses[second])
            second = self.buses[second].parent
        loop = f"({', '.join(names)})"
        cause = "the network is meshed; open one branch of each loop, as with --open-branch NAME"
        # Skipping the cells on a loop opens it, even if it also runs through the feeder.
        affected = [bus for bus in buses if bus.cell_root >= 0] or buses
        self.defects.append(Defect(cause, loop, tuple(bus.name for bus in affected)))

    def _merge_parallel(self, branches: list[Branch]) -> Branch:
        """Return the equivalent branch, rated for the current at which one part is full."""
        first = branches[0]
        if len(branches) == 1:
            return first
        name = " + ".join(branch.name for branch in branches)
        ratios = [branch.turns_ratio or 1.0 for branch in branches]
        if not math.isclose(min(ratios), max(ratios), rel_tol=1e-6):
            cause = "parallel branches with different voltage ratios are not modelled"
            self.defects.append(Defect(cause, name, (first.to_bus,)))
        connection, control = self._merge_connections(branches), self._merge_controls(branches)
        phases = build_phase_mask(p for branch in branches for p in list_phases(branch.phases))
        admittances = [_invert_phases(branch.impedance_ohm, branch.phases) for branch in branches]
        impedance_ohm = _invert_phases(np.sum(admittances, axis=0), phases)
        # Mutual impedance makes a part's current on one phase depend on every phase's total.
        shares = abs(np.array(admittances) @ impedance_ohm).sum(axis=2).max(axis=1, initial=1e-9)
        ratings_a = np.array([(part.rating_a, part.neutral_rating_a) for part in branches])
        rating_a, neutral_rating_a = (ratings_a / shares[:, None]).min(axis=0)
        return first._replace(
            name=name,
            impedance_ohm=impedance_ohm,
            rating_a=rating_a,
            phases=phases,
            neutral_rating_a=neutral_rating_a,
            connection=connection,
            shared_rating_a=min(np.array([part.shared_rating_a for part in branches]) / shares),
            reverse_derating=max(part.reverse_derating for part in branches),
            tap_control=control,
        )

    def _merge_connections(self, branches: list[Branch]) -> Float64Array | None:
        if all(branch.connection is None for branch in branches):
            return None
        merged = np.zeros((3, 3))
        for branch in branches:
            rows = list_phases(branch.phases if branch.turns_ratio else ALL_PHASES)
            part = (np.eye(3) if branch.connection is None else branch.connection)[rows]
            if (merged[rows] != part)[merged[rows].any(axis=1)].any():
                cause = "parallel branches from different phases are not modelled"
                self.defects.append(Defect(cause, branch.name, (branch.to_bus,)))
            merged[rows] = part
        return merged

    def _merge_controls(self, branches: list[Branch]) -> TapControl | None:
        controls = [branch.tap_control for branch in branches if branch.tap_control]
        if not controls:
            return None
        is_per_phase = branches[0].phases != branches[1].phases
        compensations_ohm = np.array([each.compensation_ohm for each in controls])
        settings = {
            each._replace(sensed_phase=0, initial_tap=0, compensation_ohm=()) for each in controls
        }
        is_bypassed = len(controls) < len(branches)
        refusals = {
            "a regulator on only some phases of a line is": is_bypassed and is_per_phase,
            "a regulator in parallel with an unregulated branch is": is_bypassed,
            "parallel regulators with different settings are": len(settings) > 1,
            "line drop compensation on transformers that share a phase is": not is_per_phase
            and compensations_ohm.any(),
        }
        if subject := next(filter(refusals.get, refusals), None):
            name = " + ".join(branch.name for branch in branches)
            self.defects.append(Defect(f"{subject} not modelled", name, (branches[0].to_bus,)))
        compensation_ohm = tuple(compensations_ohm.sum(axis=0))
        return controls[0]._replace(is_per_phase=is_per_phase, compensation_ohm=compensation_ohm)


def _trace_conductors(
    above: TracedBus, branch: Branch
) -> tuple[int, float, ComplexArray, ComplexArray]:
    """Return the supplied phases, the connection's voltage gain, the phasors and the transfer."""
    phases, gain = above.phases & branch.phases, 1.0
    if branch.connection is not None:
        is_unsupplied = ~above.phases >> np.arange(3) & 1
        magnitudes = abs(branch.connection @ above.phasors)
        is_supplied = (abs(branch.connection) @ is_unsupplied == 0) & (magnitudes > 1e-6)
        phases = branch.phases & build_phase_mask(np.flatnonzero(is_supplied))
        gain = round(float(magnitudes.max()), 12) or 1.0
        transfer = branch.connection.astype(np.complex128) / gain
    elif branch.turns_ratio is None:
        return phases, gain, above.phasors, _IDENTITY
    else:
        lag = np.exp(-1j * math.radians(branch.phase_shift_deg))
        gains = np.array([not branch.blocks_zero_sequence, lag, lag.conjugate()])
        transfer = np.einsum("s,sij->ij", gains, SEQUENCE_PROJECTORS)
    phasors = transfer @ above.phasors
    # A conductor that no winding drives takes the angle of one that is driven.
    phasors[abs(phasors) < 1e-6] = phasors[abs(phasors).argmax()]
    return phases, gain, np.exp(1j * np.angle(phasors)), transfer


def reverse_branch(branch: Branch) -> Branch:
    reverse = branch._replace(from_bus=branch.to_bus, to_bus=branch.from_bus)
    if (connection := branch.connection) is not None:
        # Only a one-to-one connection has an inverse. Any other leaves `from_bus` unsupplied.
        inverse = connection.T * (max(*abs(connection).sum(0), *abs(connection).sum(1)) == 1)
        reverse = reverse._replace(
            connection=inverse,
            impedance_ohm=inverse @ branch.impedance_ohm @ connection,
            phases=build_phase_mask(inverse[:, list_phases(branch.phases)].nonzero()[0]),
        )
    if (ratio := branch.turns_ratio) is None:
        return reverse
    return reverse._replace(
        impedance_ohm=reverse.impedance_ohm / ratio**2,
        shared_rating_a=branch.shared_rating_a * ratio,
        rating_a=branch.rating_a * ratio,
        turns_ratio=1 / ratio,
        rated_voltage_v=0.0,
        phase_shift_deg=-branch.phase_shift_deg,
    )


def _invert_phases(matrix: ComplexArray, phases: int) -> ComplexArray:
    block = np.ix_(list_phases(phases), list_phases(phases))
    inverse = np.zeros((3, 3), np.complex128)
    inverse[block] = np.linalg.pinv(matrix[block])
    return inverse
