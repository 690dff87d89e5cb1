"""Names the buses that are nearest to their voltage limits, and the assumptions behind that.

One such bus can limit its whole feeder, while every other home names only its cell's budget.
"""

from typing import Final

import numpy as np

from cellvpp.envelopes.safety.estimation import TierState
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.safety.trees import SIDE_SIGNS
from cellvpp.numerics.arrays import EXPORT, IMPORT, Float32Array

_MAX_LISTED_SLACK_PU: Final = 0.03


def list_tightest_bus_notes(tiers: Tiers, state: TierState) -> list[str]:
    """Return a note for each voltage limit that the cells' `state` is near, or beyond."""
    planning, trees, notes = tiers.planning, tiers.cells.trees, []
    middle_pu, error_pu = _compute_no_load_pu(tiers)
    for side, name, limit_pu in (
        (EXPORT, "highest", planning.voltage_max_pu),
        (IMPORT, "lowest", planning.voltage_min_pu),
    ):
        slack_pu = state.voltage_room_pu[..., side]
        bus, phase = np.unravel_index(slack_pu.argmin(), slack_pu.shape)
        if slack_pu[bus, phase] > _MAX_LISTED_SLACK_PU:
            continue
        cell, sign = int(trees.bus_start.searchsorted(bus, "right")) - 1, SIDE_SIGNS[side]
        voltage_pu = limit_pu - sign * slack_pu[bus, phase]
        no_load_pu = middle_pu[cell, phase] + sign * error_pu[cell, phase]
        bus_name = tiers.grid.get_bus_name(cell, int(bus) - trees.bus_start[cell])
        notes.append(
            f"limiting: the {name} voltage without device power is {voltage_pu:.3f} pu at "
            f"{bus_name}, for a limit of {limit_pu:g}: {no_load_pu:.3f} at no load (its taps, "
            f"--source-voltage-pu and --nominal-voltage-v), and {voltage_pu - no_load_pu:+.3f} "
            "from the homes' load (--load-kw) and the file's capacitors and large loads"
        )
    return notes


def _compute_no_load_pu(tiers: Tiers) -> tuple[Float32Array, Float32Array]:
    """Return the middle and the half width of each cell's no-load band, of shape (cells, P)."""
    feeder_pu = tiers.feeders.trees.expand_to_buses(tiers.source_pu)
    feeder_pu = feeder_pu + tiers.regulation.compute_tap_rise_pu(feeder_pu, 0j * feeder_pu)
    error_pu = np.broadcast_to(tiers.source_error_pu[:, None], feeder_pu.shape)
    return tiers.refer_to_cells(feeder_pu), tiers.refer_to_cells(error_pu)
