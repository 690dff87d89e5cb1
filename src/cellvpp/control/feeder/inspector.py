"""Describes a feeder to users. Indices are local to the shard unless they are ids."""

from dataclasses import dataclass

import numpy as np

from cellvpp.control.estimation.children import OfferTable
from cellvpp.control.feeder.grant_loop import GrantLoop
from cellvpp.control.feeder.state import FeederState
from cellvpp.control.formatting import convert_to_mega, describe_grant, round_voltage
from cellvpp.control.host.context import HeadContext
from cellvpp.control.shard_model import ShardModel
from cellvpp.envelopes.plans.binding import describe_full_branches, join_causes
from cellvpp.grid.substations import find_source_start
from cellvpp.protocol.grid_health import GridHealth
from cellvpp.protocol.views import FeederCellView, FeederView


@dataclass(frozen=True, eq=False)
class FeederInspector:
    _context: HeadContext
    _state: FeederState
    _model: ShardModel
    _grants: GrantLoop
    _offers: OfferTable

    def describe_feeder(self, feeder: int, health: GridHealth) -> FeederView:
        context, state, model, grants = self._context, self._state, self._model, self._grants
        charges = grants.ledger.compute_charges(context.now_s)
        rows = grants.create_rows()
        fitting_w = grants.compute_fitting_totals(rows, charges) if rows else charges
        headroom_mw, pending_mw, default_mw = (
            [convert_to_mega(total_w) for total_w in grants.sum_budgets(cell_grants)[feeder]]
            for cell_grants in (charges, fitting_w, grants.ledger.default_charges)
        )
        tree = find_source_start(model.grid).searchsorted(feeder, side="right") - 1
        is_pending = pending_mw != headroom_mw
        is_reachable = self._offers.find_available(context.now_s)
        home_counts = np.diff(model.grid.lv.connection_start)
        constraints = describe_full_branches(rows, grants.ledger.limits, int(tree)) if rows else {}
        return FeederView(
            id=model.shard.feeders[feeder],
            name=model.grid.get_feeder_name(feeder),
            head=context.settings.node_id,
            epoch=context.epoch,
            rating_factor=round(float(state.rating_factor[feeder]), 6),
            rating_version=int(state.rating_version[feeder]),
            export_headroom_mw=headroom_mw[0],
            import_headroom_mw=headroom_mw[1],
            pending_export_headroom_mw=pending_mw[0] if is_pending else None,
            pending_import_headroom_mw=pending_mw[1] if is_pending else None,
            default_export_mw=default_mw[0],
            default_import_mw=default_mw[1],
            cells=[
                FeederCellView(
                    id=model.shard.cells[cell],
                    name=model.grid.get_cell_name(cell),
                    home_count=int(home_counts[cell]),
                    lapsed_home_count=int(health.lapsed_home_count[cell]),
                    has_alarm=bool(health.alarm_cell_count[cell]),
                    is_reachable=bool(is_reachable[cell]),
                    grant=describe_grant(grants.ledger.limits, cell),
                    voltage_min_pu=round_voltage(health.voltage_pu[cell, 0]),
                    voltage_max_pu=round_voltage(health.voltage_pu[cell, 1]),
                    binding_constraint=join_causes(constraints.get(cell, ("", ""))),
                )
                for cell in range(*model.grid.mv.connection_start[feeder : feeder + 2])
            ],
        )
