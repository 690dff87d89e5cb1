"""Reserves for the absorption of inverters whose volt-var response may be enabled.

The response follows voltage with a lag, so it outlasts the export that provoked it. A lag never
exceeds its input's peak, which is the curve's value at the highest voltage that export can cause.

Only import is restricted, and only for the effect of absorption on its own phase. Reserving for the
other phases, or in the rows of export, would stop nearly all solar power on a long feeder.
"""

from typing import Final

import numpy as np

from cellvpp.envelopes.safety.estimation import State
from cellvpp.envelopes.safety.residuals import gather_voltages
from cellvpp.envelopes.safety.rows import CellRows
from cellvpp.envelopes.safety.sweeps import VOLTAGE, bound_effect
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import EXPORT, IMPORT, Float32Array

# Region Australia A of AS/NZS 4777.2:2020: voltages, and absorption as a fraction of the rating.
_CURVE_PU: Final = (240 / 230, 258 / 230)
_CURVE_FRACTIONS: Final = (0.0, 0.6)


def create_import_rows(rows: CellRows, rating_va: Float32Array) -> CellRows | None:
    """Return rows that import limits must fit besides `rows`, or None if no home has a response.

    `rating_va`, of shape (homes,), is zero where the response is disabled.
    """
    if not rating_va.any():
        return None
    capacity_w = rows.reach.capacity_w.copy()
    state = _reserve_absorption(rows.tiers, rows.state, rating_va, capacity_w[EXPORT])
    capacity_w[EXPORT] = 0
    return CellRows(rows.tiers, state, capacity_w, rows.gains)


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
