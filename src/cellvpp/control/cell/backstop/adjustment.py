"""One step of the backstop for some cells: first a reduction, then a release."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import BoolArray, Float64Array, Int32Array
from cellvpp.control.cell.backstop.control_law import (
    DEADBAND_PU,
    DIRECTION_SIGN,
    TARGET_MARGIN_PU,
    Reduction,
    compute_release_fraction,
    reduce_power,
)
from cellvpp.control.cell.backstop.home_power import HomePower
from cellvpp.control.cell.backstop.response import TreeSelection
from cellvpp.leases.image import NO_CEILING
from cellvpp.leases.ledger import apply_ceilings

# A feeder trusts a cell's worst reading only this far beyond its second worst.
_MAX_UNCONFIRMED_PU: Final = 0.01
# Of the fall in feeder voltage that reductions without any credit would cause.
FEEDER_CREDIT_FRACTION: Final = 0.5


class HomeState(NamedTuple):
    """The selected homes. Arrays have shape (2, homes) unless stated."""

    power: HomePower
    headroom_pu: Float64Array  # as measured
    is_phase_suspect: BoolArray  # (homes,) reductions on the recorded phase did not help
    desired_w: Int32Array  # the limits without any ceiling
    leased_w: Int32Array
    ceilings_w: Int32Array
    pending_w: Float64Array  # earlier reductions that the readings do not show yet
    rising_w: Float64Array  # likewise, earlier releases
    is_reducible: BoolArray  # (homes,)


class Adjustment:
    """Computes new ceilings for `cells`, which are on `feeders`. It changes no argument."""

    def __init__(self, cells: TreeSelection, feeders: TreeSelection, homes: HomeState) -> None:
        self._cells, self._feeders, self._homes = cells, feeders, homes
        self._cell_positions = feeders.connections.searchsorted(cells.trees)
        self.ceilings_w = homes.ceilings_w.copy()
        self.released_w = np.zeros(homes.ceilings_w.shape)
        baseline_w, self._power_w = self._estimate_power_w()
        self._reducible_w = np.stack([self._power_w - baseline_w, baseline_w]).clip(0)
        self._reducible_w *= homes.is_reducible
        self._occupied_w = np.maximum(self._power_w, baseline_w)
        # The mean of the phases responds to the homes on all of them.
        self._phase_share = np.where(
            homes.is_phase_suspect, 1 / len(cells.phase_share), cells.phase_share
        )
        self._discard_reductions()

    def reduce_in_cells(self) -> BoolArray:
        """Relieve each cell from its own homes, and return the feeders that must do the rest.

        The reductions also move the feeder's voltage. A trial without that credit estimates it, and
        the last pass withdraws any credit that the smaller reductions do not earn.
        """
        self._reduce_with_credit(pending_pu := self._compute_feeder_relief_pu())
        trial_pu = self._compute_feeder_relief_pu() - pending_pu
        if trial_pu.max() > DEADBAND_PU:
            self._discard_reductions()
            self._reduce_with_credit(pending_pu + FEEDER_CREDIT_FRACTION * trial_pu)
            self._reduce_with_credit(np.minimum(self._credit_pu, self._compute_feeder_relief_pu()))
        is_unrelieved = self._summarise_cells(self._state.headroom_pu).min(axis=0) < -DEADBAND_PU
        self._state.headroom_pu[:] -= self._credit_pu
        return self._feeders.reduce(np.logical_or, is_unrelieved)

    def reduce_in_feeders(self) -> None:
        """Relieve the cells that have nothing left to reduce from the other selected cells."""
        cells, feeders, state = self._cells, self._feeders, self._state
        pending_pu = self._compute_terminal_relief_pu()
        reducible_w = self._sum_cells(state.reducible_w)
        feeder_state = Reduction(
            self._summarise_cells(state.headroom_pu) + pending_pu,
            reducible_w.copy(),
            self._sum_cells(state.has_ceiling.astype(np.float64)) > 0,
            np.zeros(pending_pu.shape, np.bool_),
        )
        reduce_power(feeders, feeder_state, feeders.phase_share)
        fraction = feeder_state.reducible_w / np.maximum(reducible_w, 1)
        state.reducible_w[:] *= cells.expand(fraction[..., self._cell_positions])
        state.is_cause[:] |= cells.expand(feeder_state.is_cause[:, self._cell_positions])
        self._lower_ceilings()

    def compute_reduction_w(self) -> Float64Array:
        """Return the power that the ceilings remove so far."""
        return (self._power_w - self._estimate_power_w()[1]).clip(0)

    def release(self, gain: Float64Array, cell_headroom_pu: Float64Array) -> BoolArray:
        """Raise the ceilings into a fraction `gain` of each cell's headroom, baselines first.

        `cell_headroom_pu` covers the whole shard. Return where the ceilings withhold nothing any
        more, of shape (2, cells).
        """
        cells, feeders, homes = self._cells, self._feeders, self._homes
        has_ceiling = self.ceilings_w != NO_CEILING
        is_open = ~cells.reduce(np.logical_or, self._state.is_cause) & (gain > 0)
        # A cell that can relieve itself slows the other cells' release, and does not block it.
        relief_pu = cells.bound_deviation_pu(self._reducible_w.sum(axis=0)) * cells.phase_share
        relieved_pu = self._summarise_cells(homes.headroom_pu + relief_pu.sum(axis=1))
        max_step_pu = cell_headroom_pu[:, feeders.connections].clip(0) + TARGET_MARGIN_PU
        maximum_w = homes.power.compute_maximum_w(homes.desired_w)
        for goal_w in (homes.power.compute_baseline_w(homes.desired_w), maximum_w):
            limits_w = apply_ceilings(homes.desired_w, self.ceilings_w)
            admitted_w = np.minimum(self.ceilings_w, maximum_w)
            np.maximum(admitted_w, homes.power.compute_baseline_w(limits_w), out=admitted_w)
            # Power that is admitted and not in use may start at any time.
            unused_w = (admitted_w - self._power_w).clip(0) * has_ceiling + homes.rising_w
            withheld_w = (goal_w - admitted_w).clip(0) * cells.expand(is_open)
            if not withheld_w.any():
                continue
            step_pu = homes.headroom_pu - cells.bound_deviation_pu(unused_w).max(axis=1)
            fraction = compute_release_fraction(
                cells, step_pu.clip(max=1) * cells.expand(gain), withheld_w
            )
            unused_pu = feeders.bound_deviation_pu(self._sum_cells(unused_w)).max(axis=1)
            feeder_fraction = compute_release_fraction(
                feeders,
                np.minimum(relieved_pu - unused_pu, max_step_pu) * gain.max(),
                self._sum_cells(withheld_w * cells.expand(fraction)),
            )
            fraction *= feeders.expand(feeder_fraction)[:, self._cell_positions]
            step_w = withheld_w * cells.expand(fraction)
            self._set_ceilings(admitted_w + step_w, step_w > 0)
            self.released_w += step_w
            is_open &= fraction == 1
        return is_open

    def _discard_reductions(self) -> None:
        homes, has_ceiling = self._homes, self._homes.ceilings_w != NO_CEILING
        pending_pu = self._cells.compute_rise_pu(homes.pending_w, self._phase_share)
        self.ceilings_w, self._credit_pu = homes.ceilings_w.copy(), np.zeros(has_ceiling.shape)
        self._state = Reduction(
            homes.headroom_pu + DIRECTION_SIGN * pending_pu,
            self._reducible_w.copy(),
            has_ceiling,
            np.zeros_like(has_ceiling),
        )

    def _reduce_with_credit(self, credit_pu: Float64Array) -> None:
        """Continue the reduction, with `credit_pu` in place of the previous credit."""
        cells, state = self._cells, self._state
        state.headroom_pu[:] += credit_pu - self._credit_pu
        self._credit_pu = credit_pu
        reduce_power(cells, state, self._phase_share)
        if (self._phase_share != cells.phase_share).any():
            reduce_power(cells, state, cells.phase_share)
        self._lower_ceilings()

    def _compute_terminal_relief_pu(self) -> Float64Array:
        """Return the headroom that all reductions so far give every cell of the feeders."""
        reduction_w = self._sum_cells(self._homes.pending_w + self.compute_reduction_w())
        fall_pu = self._feeders.compute_rise_pu(reduction_w, self._feeders.phase_share)
        return np.asarray(DIRECTION_SIGN * fall_pu)

    def _compute_feeder_relief_pu(self) -> Float64Array:
        """Return the same for the selected homes, where it is positive."""
        relief_pu: Float64Array = self._compute_terminal_relief_pu()[:, self._cell_positions]
        return self._cells.expand(relief_pu.clip(0))

    def _estimate_power_w(self) -> tuple[Float64Array, Float64Array]:
        """Return the power under the present ceilings, without and with the dispatch."""
        power = self._homes.power
        limits_w = apply_ceilings(self._homes.leased_w, self.ceilings_w)
        baseline_w = power.compute_baseline_w(limits_w)
        highest_w = np.maximum(baseline_w, self.ceilings_w)
        return baseline_w, np.minimum(power.compute_dispatched_w(limits_w), highest_w)

    def _lower_ceilings(self) -> None:
        reduction_w = (self._reducible_w - self._state.reducible_w).sum(axis=0)
        ceilings_w = np.minimum(self._occupied_w - reduction_w, self.ceilings_w)
        self._set_ceilings(ceilings_w, self._state.is_cause)

    def _set_ceilings(self, ceilings_w: Float64Array, is_changed: BoolArray) -> None:
        np.copyto(self.ceilings_w, np.rint(ceilings_w), "unsafe", is_changed)

    def _sum_cells(self, values: Float64Array) -> Float64Array:
        """Return sums for every cell of the feeders, with zero for those that are not selected."""
        sums = np.zeros((*values.shape[:-1], len(self._feeders.connections)))
        sums[..., self._cell_positions] = self._cells.reduce(np.add, values)
        return sums

    def _summarise_cells(self, headroom_pu: Float64Array) -> Float64Array:
        """Return the headroom of every cell of the feeders, as far as two readings confirm it."""
        lowest_pu = self._cells.reduce(np.minimum, headroom_pu)
        second_pu = np.stack([self._cells.compute_second_minimum(row) for row in headroom_pu])
        np.maximum(
            lowest_pu, second_pu - _MAX_UNCONFIRMED_PU, out=lowest_pu, where=second_pu < np.inf
        )
        result = np.full((2, len(self._feeders.connections)), np.inf)
        result[:, self._cell_positions] = lowest_pu
        return result
