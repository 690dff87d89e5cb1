"""The room that one sample's taps take from the rows below them.

Invariant: a tap that device power has moved gives no room. A state's voltages and the rows of
`tap_rows` together cover the present tap, and every tap that a live box can cause.
"""

from typing import NamedTuple

import numpy as np

from cellvpp.envelopes.safety.flows import Phasors
from cellvpp.envelopes.safety.sweeps import Reach
from cellvpp.envelopes.safety.tiers import Tiers, add_absorption
from cellvpp.envelopes.safety.trees import SIDE_SIGNS
from cellvpp.numerics.arrays import BoolArray, Float32Array, Int32Array


class HeldBox(NamedTuple):
    """What a round counts as live. As in `CellRows`."""

    charges_w: Int32Array
    capacity_w: Float32Array
    unabsorbed_w: Float32Array


def bound_tap_loss(
    tiers: Tiers,
    idle: tuple[Float32Array, Phasors],
    room_pu: Float32Array,
    is_read: BoolArray,
    power: tuple[Float32Array, Phasors, Float32Array],
    held: HeldBox | None,
) -> Float32Array:
    """Return what each MV row loses of `room_pu`, which has the present taps. It may be negative.

    `idle` has the MV model's voltages and flows with no device power. `is_read` marks the cells
    with a reading. `power` has the homes' load and device power, and the MV flow of unknown load.
    """
    (load_w, device_va, unknown_w), planning, feeders = power, tiers.planning, tiers.feeders
    edges_pu = np.array([planning.voltage_max_pu, planning.voltage_min_pu], np.float32)
    error_pu = (edges_pu - idle[0][..., None]) * SIDE_SIGNS - tiers.feeder_margin_pu - room_pu
    unread_va = feeders.unmetered_w + np.complex64(1j) * feeders.unmetered_var
    unread_va += unknown_w * np.complex64(1 + 1j * planning.reactive_ratio)
    regulation = tiers.regulation
    is_zone_read = regulation.mark_zones(tiers.port_buses[is_read])
    settled_pu = regulation.bound_settled_moves(idle, error_pu, unread_va, is_zone_read)
    if held is None:
        port_w = tiers.sum_ports(np.outer(SIDE_SIGNS, device_va.real).clip(0))
        # The rows count some export as absorbing, so only the lesser effect is sure to be in them.
        base_w = np.where(tiers.is_absorbing, np.float32(0), np.float32(np.inf))
        bases_w = [None, base_w.repeat(feeders.trees.phase_count)]
    else:
        cells = add_absorption(tiers.cells.trees, load_w + held.unabsorbed_w)
        reach = Reach.from_load(load_w, held.capacity_w)
        port_w, *bases_w = tiers.sum_absorbing_ports(cells, held.charges_w, reach)
    settled_pu += regulation.compute_imbalance_moves(port_w, tiers.source_pu)
    moves_pu = [
        regulation.compute_box_moves(add_absorption(feeders.trees, each_w), port_w)
        for each_w in bases_w
    ]
    return regulation.compute_room_loss(settled_pu, np.min(moves_pu, axis=0))
