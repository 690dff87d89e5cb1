"""Reserves for the absorption of inverters whose volt-var response may be enabled.

The response follows voltage with a lag, so it outlasts the export that provoked it. A lag never
exceeds its input's peak, which is the curve's value at the highest voltage that export can cause.

Only import is restricted, and only for the effect of absorption on its own phase. Reserving for the
other phases, or in the rows of export, would stop nearly all solar power on a long feeder.
"""

from typing import Final

import numpy as np

from cellvpp.envelopes.safety.estimation import State
from cellvpp.envelopes.safety.grants import Grant
from cellvpp.envelopes.safety.residuals import gather_voltages
from cellvpp.envelopes.safety.rows import CellRows
from cellvpp.envelopes.safety.sweeps import VOLTAGE, bound_effect
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import EXPORT, IMPORT, Float32Array, Int32Array

# Region Australia A of AS/NZS 4777.2:2020: voltages, and absorption as a fraction of the rating.
_CURVE_PU: Final = (240 / 230, 258 / 230)
_CURVE_FRACTIONS: Final = (0.0, 0.6)
# The reserve leaves other cells this fraction of a cell's tolerance, so that it stops no feeder.
_LEAST_TOLERANCE_FRACTION: Final = 0.25


class _ImportRows(CellRows):
    """The rows of `unreserved` with no export, in a `state` that includes the absorption."""

    def __init__(self, unreserved: CellRows, state: State, need_w: Int32Array) -> None:
        capacity_w = unreserved.reach.capacity_w.copy()
        capacity_w[EXPORT] = 0
        super().__init__(unreserved.tiers, state, capacity_w, unreserved.gains)
        self._unreserved, self._need_w = unreserved, need_w

    def compute_tolerance_pu(
        self, usage_pu: Float32Array, margin_pu: Float32Array | float = 0.0
    ) -> Float32Array:
        least_pu = _LEAST_TOLERANCE_FRACTION * self._unreserved.compute_tolerance_pu(usage_pu)
        return np.asarray(np.maximum(super().compute_tolerance_pu(usage_pu, margin_pu), least_pu))

    def reduce_limits(
        self,
        grant: Grant,
        floors_w: list[Int32Array],
        limits_w: Int32Array,
        previous_w: Int32Array | None = None,
    ) -> Int32Array:
        """Take import that no charger needs first, whatever `previous_w` is."""
        needed_w = np.maximum(floors_w[0], self._need_w)
        return super().reduce_limits(grant, [needed_w, *floors_w], limits_w)


def create_import_rows(
    rows: CellRows, rating_va: Float32Array, need_w: Int32Array
) -> CellRows | None:
    """Return rows that import limits must fit besides `rows`, or None if no home has a response.

    `rating_va`, of shape (homes,), counts only running inverters with a response. `need_w` is as
    in `Requests`.
    """
    if not rating_va.any():
        return None
    state = _reserve_absorption(rows.tiers, rows.state, rating_va, rows.reach.capacity_w[EXPORT])
    return _ImportRows(rows, state, need_w)


def _reserve_absorption(
    tiers: Tiers, state: State, rating_va: Float32Array, export_w: Float32Array
) -> State:
    """Return `state` with less room in each lower row. `export_w` is each home's capacity."""
    cells, feeders, planning = tiers.cells, tiers.feeders, tiers.planning
    usage, _ = tiers.compute_usage(np.stack([export_w, np.zeros_like(export_w)]))
    unused_pu = (state.cells.voltage_room_pu - usage[VOLTAGE])[..., EXPORT].clip(0)
    highest_pu = gather_voltages(cells.trees, planning.voltage_max_pu - unused_pu)
    fraction = np.interp(highest_pu, _CURVE_PU, _CURVE_FRACTIONS)
    # At the lower limit, each var draws more current than at 1 pu.
    absorbed_var = (fraction * rating_va / planning.voltage_min_pu).astype(np.float32)
    port_var = tiers.sum_ports(np.stack([absorbed_var, absorbed_var]))[0]
    feeder_pu = bound_effect(feeders.trees, feeders.absorption_effect, port_var, False)[VOLTAGE]
    cell_pu = bound_effect(cells.trees, cells.absorption_effect, absorbed_var, False)[VOLTAGE]
    cell_pu += cells.trees.expand_to_buses(tiers.refer_to_cells(feeder_pu))
    cell_state, feeder_state = (
        tier._replace(voltage_room_pu=tier.voltage_room_pu - drop_pu * (np.arange(2) == IMPORT))
        for tier, drop_pu in ((state.cells, cell_pu), (state.feeders, feeder_pu))
    )
    return state._replace(cells=cell_state, feeders=feeder_state)
