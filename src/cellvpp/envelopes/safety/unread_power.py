"""The power that no meter reads: unmetered load, generation and capacitors, and silent homes.

Invariant: a reading contains the present effect of that power. So its whole range counts only on
the paths between readings and a bus, and above that it counts as a change. A source or a regulator
is within its band, unless the readings below it prove otherwise.

A *correction* has shape (buses, P, 2). It is by how much each side may be worse than the model.
"""

from functools import cached_property, reduce
from typing import NamedTuple

import numpy as np

from cellvpp.envelopes.assumed_errors import METER_ERROR_PU
from cellvpp.envelopes.safety.bus_rows import (
    Prior,
    add_increments,
    compute_increments,
    list_members,
)
from cellvpp.envelopes.safety.evidence import (
    Imbalance,
    allocate_cell_evidence,
    apply_prior,
    refer_evidence,
    spread_evidence,
    spread_readings,
    tighten_bounds,
)
from cellvpp.envelopes.safety.load_effects import bound_load_effect, sum_port_loads
from cellvpp.envelopes.safety.residuals import create_spread_scratch, spread_trees
from cellvpp.envelopes.safety.sweeps import VOLTAGE
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.safety.trees import Trees, accumulate_paths
from cellvpp.numerics.arrays import Float32Array, Float64Array, Int32Array


class Corrections(NamedTuple):
    cell_pu: Float32Array
    feeder_pu: Float32Array
    without_cell_pu: Float32Array  # of each LV source, from the readings of the other cells


class _LastInput:
    def __init__(self, trees: Trees) -> None:
        self._trees = trees
        self._bits: Int32Array | None = None

    def replace_values(self, residual_pu: Float32Array) -> Int32Array:
        """Return the cells in which `residual_pu` differs from the last: at first, all of them."""
        previous, self._bits = self._bits, residual_pu.view(np.int32)
        if previous is None:
            return self._trees.list_trees()
        is_changed = np.logical_or.reduceat(
            previous != self._bits, self._trees.connection_start[:-1]
        )
        return np.flatnonzero(is_changed).astype(np.int32)


class CellSpreads:
    """What each cell's own readings give, for the last residuals of one sample.

    A sample spreads several sets of residuals, which differ in few cells. None of them may change
    afterwards, and neither may the silent load.
    """

    def __init__(self, trees: Trees) -> None:
        self.pooled_input, self.evidence_input = _LastInput(trees), _LastInput(trees)
        self.evidence = allocate_cell_evidence(trees)
        self.pooled_pu: Float32Array = np.empty_like(self.evidence[0])


class UnreadPower:
    """Its effects, for the newest bound on each silent home's load."""

    def __init__(self, tiers: Tiers) -> None:
        self._tiers, self._silent_load_w = tiers, np.zeros(len(tiers.planned_load_w), np.float32)
        # What each branch adds to the correction with no reading, and the sums from the MV bus.
        self.cell_distance_pu, self.cell_path_pu = tiers.cells.unmetered_pu, tiers.cell_unmetered_pu
        self._has_unmetered = bool(tiers.feeders.unmetered_pu.any() or self.cell_distance_pu.any())
        phase_counts = np.bitwise_count(tiers.cells.forest.connection_phases)
        # Both halves of a centre-tapped winding are on one MV phase, and balance each other.
        self._has_one_phase = (tiers.port_nodes[1] == tiers.port_nodes[1][:, :1]).all(axis=1)
        has_one_phase = tiers.cells.trees.expand_to_connections(self._has_one_phase)
        self._unbalances_cell = phase_counts + has_one_phase < 3
        self._unbalances_feeder = has_one_phase | (phase_counts < 3)
        self._has_mean_readings = tiers.cells.trees.phase_count > 1 and (phase_counts > 1).any()
        self._imbalance = Imbalance(np.zeros_like(tiers.ratio), tiers.cell_unmetered_pu)
        buses, phases = (each.astype(np.int64) for each in (tiers.port_buses, tiers.port_nodes[1]))
        self._ports = buses, phases, tiers.ratio.astype(np.float32)
        self._update_feeders()

    def set_silent_load(self, load_w: Float32Array) -> None:
        """Only the cells in which `load_w` has changed are swept again."""
        tiers, trees = self._tiers, self._tiers.cells.trees
        homes = np.flatnonzero(load_w != self._silent_load_w)
        if not len(homes):
            return
        if self.cell_distance_pu is tiers.cells.unmetered_pu:
            self.cell_distance_pu, self.cell_path_pu = (
                self.cell_distance_pu.copy(),
                self.cell_path_pu.copy(),
            )
        cells = np.unique(trees.connection_start.searchsorted(homes, side="right") - 1).astype(
            np.int32
        )
        added_pu = bound_load_effect(trees, load_w, False, cells)[VOLTAGE]
        result = self.cell_distance_pu, self.cell_path_pu
        add_increments(trees, cells, added_pu, tiers.cells.unmetered_pu, result)
        self._silent_load_w = load_w
        if self._has_mean_readings:
            self._update_cell_imbalance(cells)
        self._update_feeders()

    def spread_residuals(self, residual_pu: Float32Array, spreads: CellSpreads) -> Float32Array:
        """Return the pooled readings' corrections, as `residuals.spread_residuals` does."""
        trees, sides_pu = self._tiers.cells.trees, (residual_pu, residual_pu)
        cells, scratch = (
            spreads.pooled_input.replace_values(residual_pu),
            create_spread_scratch(trees),
        )
        spread_trees(trees, cells, sides_pu, self.cell_distance_pu, scratch, spreads.pooled_pu)
        return spreads.pooled_pu.copy()

    def bound_corrections(
        self, residual_pu: Float32Array, spreads: CellSpreads | None = None
    ) -> Corrections:
        """Return corrections that hold if each of the homes' `residual_pu` is true, or NaN."""
        tiers, trees = self._tiers, self._tiers.cells.trees
        roots, spreads = trees.bus_start[:-1].astype(np.int64), spreads or CellSpreads(trees)
        cells = spreads.evidence_input.replace_values(residual_pu)
        distances = self.cell_distance_pu, self._imbalance
        spread_readings(trees, cells, distances, residual_pu, spreads.evidence)
        (cell_pu, evidence), root_pu = spreads.evidence, self.cell_distance_pu.take(roots, axis=0)
        port_evidence = np.zeros((len(self.feeder_prior_pu), *evidence.shape[1:]))
        refer_evidence(evidence, root_pu, self._ports, port_evidence)
        feeder_pu, others_pu = self._bound_feeders(port_evidence)
        cell_pu = cell_pu + np.float32(METER_ERROR_PU)
        apply_prior(cell_pu, roots, np.add(tiers.refer_to_cells(feeder_pu), root_pu, dtype="f4"))
        tighten_bounds(trees, self.cell_distance_pu, cell_pu)
        return Corrections(cell_pu, feeder_pu, tiers.refer_to_cells(others_pu))

    def bound_switching_pu(self, feeder_pu: Float32Array) -> Float32Array:
        """Return how far one switching of unmetered power moves the MV rows from `feeder_pu`.

        Any one bus may switch. So may all capacitors together, but not beyond the prior, which has
        them both on and off. Capacitors that the readings show as on thus cannot raise a row again.
        """
        together_pu, bank_pu, load_pu = self._switching_pu
        unused_pu = self._tiers.feeder_prior_pu - feeder_pu
        return np.asarray(np.maximum(unused_pu.clip(bank_pu, together_pu), load_pu))

    @cached_property
    def _switching_pu(self) -> list[Float32Array]:
        """Power that starts moves one side, and the same power moves the other when it ends."""
        feeders = self._tiers.feeders
        paths_pu = (accumulate_paths(feeders.forest, each_pu) for each_pu in feeders.switching_pu)
        return [path_pu.sum(axis=2, keepdims=True) for path_pu in paths_pu]

    def _bound_feeders(self, evidence: Float64Array) -> tuple[Float32Array, Float32Array]:
        """Return the MV corrections, and those from outside each bus's subtree."""
        trees = self._tiers.regulation.zone_trees
        roots = np.flatnonzero(trees.branches["parent"] == np.arange(len(trees.branches)))
        bounds = spread_evidence(trees, self._feeder_distance_pu, evidence)
        all_pu, outside_pu = (bound_pu + np.float32(METER_ERROR_PU) for bound_pu in bounds)
        other_phase_pu = (
            reduce(np.minimum, all_pu.swapaxes(0, 1)) + self._phase_difference_pu[:, None]
        )
        np.minimum(all_pu, other_phase_pu[:, None], out=all_pu)
        apply_prior(all_pu, roots, self._settled_prior_pu[roots].astype(np.float32))
        tighten_bounds(trees, self._feeder_distance_pu, all_pu)
        return all_pu, np.minimum(outside_pu, np.maximum(self.feeder_prior_pu, all_pu))

    def _update_cell_imbalance(self, cells: Int32Array) -> None:
        trees, unmetered_pu = self._tiers.cells.trees, self._tiers.cell_unmetered_pu
        if self._imbalance.path_pu is unmetered_pu:
            self._imbalance = self._imbalance._replace(path_pu=unmetered_pu.copy())
        load_w = self._silent_load_w * self._unbalances_cell
        added_pu = bound_load_effect(trees, load_w, False, cells)[VOLTAGE]
        buses, _ = list_members(trees.bus_start, cells.astype(np.int64))
        self._imbalance.path_pu[buses] = unmetered_pu[buses] + added_pu[buses]

    def _update_feeders(self) -> None:
        tiers, feeders, load_w = self._tiers, self._tiers.feeders, self._silent_load_w
        port_w, unbalanced_w, _ = sum_port_loads(
            tiers.cells.trees, (load_w, load_w * self._unbalances_feeder, load_w)
        )
        added_pu, flow_w = bound_load_effect(feeders.trees, port_w, False)
        distance_pu, path_pu = compute_increments(feeders.trees, added_pu)
        self._feeder_distance_pu = feeders.unmetered_pu + distance_pu
        self.feeder_prior_pu = tiers.feeder_prior_pu + path_pu
        self.cell_prior = Prior(tiers.refer_to_cells(self.feeder_prior_pu), self.cell_path_pu)
        self.has_effect = self._has_unmetered or bool(port_w.any())
        flow_va = feeders.unmetered_w + np.complex64(1j) * feeders.unmetered_var
        flow_va = flow_va + flow_w * np.complex64(1 + 1j * tiers.planning.reactive_ratio)

        def apply_bands(silent_pu: Float32Array) -> tuple[Float32Array, Float32Array]:
            difference_pu = tiers.phase_difference_pu + np.add(
                *reduce(np.maximum, silent_pu.swapaxes(0, 1)).T
            )
            return tiers.regulation.apply_bands(self.feeder_prior_pu, difference_pu, flow_va)

        self._settled_prior_pu, self._phase_difference_pu = apply_bands(path_pu)
        if self._has_mean_readings:
            unbalanced_pu = bound_load_effect(feeders.trees, unbalanced_w, False)[VOLTAGE]
            difference_pu = apply_bands(unbalanced_pu)[1][tiers.port_buses]
            self._imbalance.source_pu[:] = difference_pu * tiers.ratio * ~self._has_one_phase


def compile_evidence_kernels(tiers: Tiers) -> None:
    """Only a shard with unread power, or with a cell that has one reading, needs them."""
    UnreadPower(tiers).bound_corrections(np.zeros(len(tiers.planned_load_w), np.float32))
