"""The volt-var curves of a shard's homes, in each sample of its envelope loop."""

from collections.abc import Generator
from functools import cached_property

import numpy as np

from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.shard_model import ShardModel
from cellvpp.envelopes.curves.correction import CurveCorrection, Responses
from cellvpp.envelopes.curves.evidence import CurveEvidence
from cellvpp.envelopes.curves.settling import CurveSolver
from cellvpp.envelopes.safety.estimation import Readings, State
from cellvpp.leases.image import NO_CEILING
from cellvpp.numerics.arrays import BoolArray, Float32Array, Int32Array
from cellvpp.protocol.gateway_frames import OFFLINE, VOLT_VAR_DISABLED


class CurveTracker:
    """A shard whose curves are all disabled costs nothing, and allocates nothing."""

    def __init__(self, model: ShardModel, telemetry: TelemetryStore) -> None:
        self._model, self._tiers, self._telemetry = model, model.tiers, telemetry

    @cached_property
    def _correction(self) -> CurveCorrection:
        return CurveCorrection(self._tiers)

    @cached_property
    def _evidence(self) -> CurveEvidence:
        return CurveEvidence(self._tiers.planning.volt_var, len(self._telemetry.status))

    def describe_responses(
        self,
        readings: Readings,
        running_va: Float32Array,
        is_absorbing: BoolArray,
        charges_w: Int32Array,
        desired_w: Int32Array,
    ) -> Responses | None:
        """Return None if no curve may be enabled, or if no home is online to get a lease."""
        telemetry = self._telemetry
        rating_va = running_va * (telemetry.capabilities & VOLT_VAR_DISABLED == 0)
        if not (rating_va.any() and (telemetry.status != OFFLINE).any()):
            return None
        self._evidence.add_sample(readings, rating_va)
        credited_va = self._evidence.compute_credited_va(rating_va)
        credited_va *= self._model.bounded_state is None
        largest_w = np.maximum(charges_w, desired_w)
        return Responses(rating_va, credited_va, is_absorbing, charges_w, largest_w)

    def correct_state(
        self, state: State, measured: State, capacity_w: Float32Array, responses: Responses
    ) -> Generator[None, None, State]:
        """The curves follow the voltages of `measured`, even if `state` has the planning bounds."""
        solver = CurveSolver.from_state(self._tiers, measured)
        return (yield from self._correction.correct_state(solver, state, capacity_w, responses))

    def compute_ceilings_w(self, responses: Responses) -> Int32Array:
        """Return the box whose harm the rows include. It binds only in MV trees with a curve."""
        home_start = self._tiers.cells.trees.connection_start[self._tiers.grid.mv.connection_start]
        has_curve = np.logical_or.reduceat(responses.rating_va > 0, home_start[:-1])
        return np.where(has_curve.repeat(np.diff(home_start)), responses.largest_w, NO_CEILING)
