"""Describes a cell or a home to users. Indices are local to the shard unless they are ids."""

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, KIND_COUNT
from cellvpp.control.cell.dispatch_loop import ActiveDispatch, DispatchLoop
from cellvpp.control.cell.envelope_loop import EnvelopeLoop
from cellvpp.control.cell.field import Field
from cellvpp.control.context import HeadContext
from cellvpp.control.formatting import describe_grant
from cellvpp.control.gateway_protocol import NO_ANSWER, OFFLINE
from cellvpp.control.shard_model import ShardModel
from cellvpp.control.views import CellView, EnvelopeView, HomeView, LeaseView
from cellvpp.grid.model import Forest
from cellvpp.leases.terms import LeaseId
from cellvpp.market.offers import BAND_NAMES


class CellInspector:
    """Reads the head's state and changes nothing."""

    def __init__(
        self,
        context: HeadContext,
        model: ShardModel,
        field: Field,
        envelopes: EnvelopeLoop,
        dispatch: DispatchLoop,
    ) -> None:
        self._context = context
        self._model = model
        self._field = field
        self._envelopes = envelopes
        self._issuer = envelopes.issuer
        self._dispatch = dispatch

    def describe_cell(self, cell: int) -> CellView:
        context, grants = self._context, self._issuer.grants
        start, stop = self._field.table.home_start[cell : cell + 2].tolist()
        charged_w = self._issuer.ledger.compute_charges(context.now_s)[:, start:stop].sum(axis=1)
        active = self._get_active_dispatch()
        alarms = self._envelopes.assess_cells().alarms
        grant_id = LeaseId.unpack(int(grants.holders.lease_id[cell]))
        return CellView(
            id=self._model.shard.cells[cell],
            feeder=self._find_feeder_id(cell),
            head=context.settings.node_id,
            epoch=context.epoch,
            grant=describe_grant(grants.get_grants(context.now_s), cell),
            lease=self._describe_lease(grant_id, grants.holders.expiry_s[cell]),
            export_charged_w=int(charged_w[EXPORT]),
            import_charged_w=int(charged_w[IMPORT]),
            dispatch_sequence=active.shares.sequence if active else 0,
            share_w=int(active.shares.share_w[cell]) if active else 0,
            alarms=[text for text, is_raised in alarms.items() if is_raised[cell]],
            homes=self._describe_homes(cell, range(start, stop)),
        )

    def describe_home(self, home: int) -> HomeView:
        cell = int(np.searchsorted(self._field.table.home_start, home, side="right")) - 1
        return self._describe_homes(cell, range(home, home + 1))[0]

    def _describe_homes(self, cell: int, homes: range) -> list[HomeView]:
        model, field, issuer = self._model, self._field, self._issuer
        settings = self._context.settings
        cell_id, feeder_id = model.shard.cells[cell], self._find_feeder_id(cell)
        constraints = model.cells.find_binding_constraints(
            self._envelopes.planner.demand,
            issuer.ledger.limits,
            issuer.grants.get_grants(self._context.now_s),
            cell,
            lambda bus: settings.grid_source.get_bus_name(cell_id, bus),
        )
        resistance_ohm = _sum_path_resistance(
            model.grid.lv, cell, settings.planning.nominal_voltage_v
        )
        cell_lease = self._describe_lease(issuer.ledger.lease_id, issuer.expiry_s[cell])
        setpoints_w = self._list_setpoints(cell)
        views = []
        for home in homes:
            is_online = bool(field.status[home] != OFFLINE)
            lease = cell_lease if issuer.is_leased is not None and issuer.is_leased[home] else None
            default = _describe_envelope(model.cells.default_limits_w[:, home].tolist())
            leased = _describe_envelope(issuer.ledger.limits[:, home].tolist())
            views.append(
                HomeView(
                    id=model.shard.homes[home],
                    name=settings.grid_source.get_home_name(model.shard.homes[home]),
                    cell=cell_id,
                    feeder=feeder_id,
                    is_online=is_online,
                    voltage_pu=int(field.voltage_mpu[home]) / 1000 if is_online else None,
                    path_resistance_ohm=resistance_ohm[model.grid.lv.connection_bus[home]],
                    load_w=int(field.load_w[home]),
                    envelope=leased if lease else default,
                    default=default,
                    lease=lease,
                    binding_constraint=constraints[home - field.table.home_start[cell]],
                    setpoints_w=setpoints_w.get(home, {}),
                    confirmed_w=self._find_confirmed_w(home),
                )
            )
        return views

    def _get_active_dispatch(self) -> ActiveDispatch | None:
        active = self._dispatch.active
        return active if active and active.deadlines.expiry_s > self._context.now_s else None

    def _list_setpoints(self, cell: int) -> dict[int, dict[str, int]]:
        table = self._field.table
        is_in_force = self._get_active_dispatch() is not None
        setpoints_w: dict[int, dict[str, int]] = {}
        for band, name in enumerate(BAND_NAMES, start=cell * KIND_COUNT):
            devices = slice(*table.band_start[band : band + 2])
            changes_w = self._envelopes.offering.setpoints_w[devices] * is_in_force
            for home, change_w in zip(
                table.home[devices].tolist(), changes_w.tolist(), strict=True
            ):
                setpoints_w.setdefault(home, {})[name] = change_w
        return setpoints_w

    def _find_confirmed_w(self, home: int) -> int | None:
        active = self._get_active_dispatch()
        for gateway_id, frame in active.acknowledgements.items() if active else ():
            homes = self._field.gateways[gateway_id].homes
            if homes.start <= home < homes.stop:
                confirmed_w = int(frame.confirmed_w[home - homes.start])
                return None if confirmed_w == NO_ANSWER else confirmed_w
        return None

    def _find_feeder_id(self, cell: int) -> int:
        feeder = np.searchsorted(self._model.grid.mv.connection_start, cell, side="right") - 1
        return self._model.shard.feeders[feeder]

    def _describe_lease(self, lease_id: LeaseId, expiry_s: float) -> LeaseView | None:
        remaining_s = float(expiry_s - self._context.now_s)
        if remaining_s <= 0:
            return None
        return LeaseView(
            epoch=lease_id.epoch, sequence=lease_id.sequence, remaining_s=round(remaining_s, 2)
        )


def _describe_envelope(limits_w: list[int]) -> EnvelopeView:
    return EnvelopeView(export_limit_w=limits_w[EXPORT], import_limit_w=limits_w[IMPORT])


def _sum_path_resistance(lv: Forest, cell: int, nominal_voltage_v: float) -> list[float]:
    """Return the resistance of one phase, in ohms, from the cell's terminal to each bus."""
    buses = slice(*lv.bus_start[cell : cell + 2])
    base_ohm = nominal_voltage_v**2 * 3 / lv.resistance_pu.shape[1]
    path_ohm: list[float] = (lv.resistance_pu[buses].max(axis=(1, 2)) * base_ohm).tolist()
    for bus, parent in enumerate(lv.parent[buses].tolist()):
        path_ohm[bus] = round(path_ohm[bus] + (path_ohm[parent] if parent >= 0 else 0), 5)
    return path_ohm
