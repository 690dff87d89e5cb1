"""The state of both tiers at the planning bounds, for limits that rest on no reading."""

import numpy as np

from cellvpp.envelopes.safety.estimation import State, TierState
from cellvpp.envelopes.safety.extremes import compute_extremes
from cellvpp.envelopes.safety.network import Network, get_connection_buses
from cellvpp.envelopes.safety.self_supply import add_self_supply
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.safety.trees import SIDE_SIGNS, Tier
from cellvpp.grid.model import FIXED_GENERATION_W, FIXED_LOAD_W
from cellvpp.numerics.arrays import EXPORT, IMPORT, Float64Array


def bound_state(tiers: Tiers, mv: Network, lv: Network, source_squares: Float64Array) -> State:
    """Return each bus's worst N and flow over the planning bounds, with any self-supply."""
    cell_buses = get_connection_buses(tiers.grid.mv)
    feeder_bounds = _bound_trees(
        add_self_supply(mv, tiers.planning), np.sqrt(abs(source_squares)).T
    )
    signed_pu = (feeder_bounds[0, cell_buses] * SIDE_SIGNS).max(axis=1)
    terminal_pu = abs(signed_pu) * tiers.ratio[:, None]
    port_bounds = np.zeros((3, *tiers.feeder_prior_pu.shape))
    port_bounds[:, tiers.mv_buses] = feeder_bounds
    port_bounds[0, tiers.port_buses] = abs(signed_pu)[:, None]  # a transformer mixes phases
    no_load_w = np.zeros_like(tiers.planned_load_w)
    feeders = _create_tier_state(tiers, tiers.feeders, port_bounds)
    feeders.voltage_room_pu[:] -= tiers.feeder_margin_pu
    return State(
        _create_tier_state(tiers, tiers.cells, _bound_trees(lv, terminal_pu)),
        feeders,
        no_load_w,
        no_load_w.astype(np.complex64),
        np.outer(terminal_pu[:, IMPORT], np.ones(tiers.cells.trees.phase_count)).astype(np.float32),
    )


def reserve_load_current(tiers: Tiers, bounded: State) -> State:
    """Return `bounded` for leases, which no AC solution verifies as it does a study's limits.

    Import that uses a lower room r raises the current of the planned load by up to r / V_min. That
    load's drop D grows likewise, and D is at most the span between a bus's two bounds.
    """
    lowest_pu, highest_pu = tiers.planning.voltage_min_pu, tiers.planning.voltage_max_pu

    def reduce_room(tier: TierState) -> TierState:
        room_pu = tier.voltage_room_pu.copy()
        span_pu = (highest_pu - lowest_pu - room_pu.sum(axis=-1)).clip(0, lowest_pu)
        room_pu[..., IMPORT] -= room_pu[..., IMPORT].clip(min=0) * span_pu / lowest_pu
        return tier._replace(voltage_room_pu=room_pu)

    return bounded._replace(cells=reduce_room(bounded.cells), feeders=reduce_room(bounded.feeders))


def restrict_state(bounded: State, measured: State) -> State:
    """Return `bounded`, with less room wherever the voltage readings in `measured` show less."""
    cells, feeders = (
        tier._replace(voltage_room_pu=np.minimum(tier.voltage_room_pu, other.voltage_room_pu))
        for tier, other in zip(bounded[:2], measured[:2], strict=True)
    )
    return bounded._replace(cells=cells, feeders=feeders, possible_rooms_pu=())


def _bound_trees(network: Network, no_load_pu: Float64Array) -> Float64Array:
    """Return the extreme voltages, active flows and reactive flows, of shape (3, buses, P, 2)."""
    flow_w = network.branches["flow"][..., [FIXED_GENERATION_W, FIXED_LOAD_W]].astype(np.float64)
    voltage_pu, squared_va = np.zeros((2, *flow_w.shape))
    no_limits_w = np.zeros((2, len(network.connection_bus)), np.int32)
    for tree, band_pu in enumerate(no_load_pu):
        start, stop = network.bus_start[tree : tree + 2]
        extremes = compute_extremes(network, tree, no_limits_w, band_pu)
        voltage_pu[start:stop] = extremes.voltage_pu.transpose(1, 2, 0)
        squared_va[start:stop] = network.buses["squared_flow"][: stop - start]
        flow_w[start:stop, :, IMPORT] += network.buses["loss_w"][: stop - start]
    return np.stack([voltage_pu, flow_w, np.sqrt((squared_va - flow_w**2).clip(0))])


def _create_tier_state(tiers: Tiers, tier: Tier, bounds: Float64Array) -> TierState:
    voltage_pu, flow_w, flow_var = bounds.astype(np.float32, order="C")
    edges_pu = np.array([tiers.planning.voltage_max_pu, tiers.planning.voltage_min_pu], np.float32)
    flow_w[..., EXPORT] = tier.unmetered_w[..., EXPORT]  # the rows apply reverse ratings themselves
    no_change = np.zeros_like(flow_w)
    return TierState((edges_pu - voltage_pu) * SIDE_SIGNS, no_change, flow_w, flow_var, no_change)
