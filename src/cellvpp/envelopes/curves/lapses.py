"""The voltage rows of inverters that may stop, each by itself, together with their curves.

A home adds max(Re(Z conj(S)), 0) to a row, for its power S and the path Z that they share. That is
convex in S. So S is divided between the two nearest of a few fixed angles, whose sum bounds it.
"""

from typing import Final

import numpy as np

from cellvpp.envelopes.safety.flows import Phasors
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.safety.trees import Tier, Trees, accumulate_paths
from cellvpp.numerics.arrays import Float32Array
from cellvpp.numerics.compiler import kernel

# Of the exported power. Most curves absorb while their homes export, or supply while they import.
_ANGLES: Final = np.radians([-180, -90, -67.5, -45, -22.5, 0, 90, 135, 180])
_DIRECTIONS: Final = np.exp(1j * _ANGLES[:-1])
# By sector between two angles, the matrix from (watts, var) to the magnitude at each angle.
_COORDINATES: Final = np.linalg.inv(
    np.lib.stride_tricks.sliding_window_view([np.cos(_ANGLES), np.sin(_ANGLES)], 2, 1).swapaxes(
        0, 1
    )
).astype(np.float32)


class LapseRows:
    """Arrays of rows have all LV buses and then all MV buses, and are linear at 1 pu."""

    def __init__(self, tiers: Tiers) -> None:
        self._tiers = tiers
        self._cell_pu, self._feeder_pu = (
            np.stack([tier.paths.compute_slot_effects(each) for each in _DIRECTIONS], 1, dtype="f4")
            for tier in (tiers.cells, tiers.feeders)
        )

    def compute_usage_pu(self, device_va: Phasors) -> Float32Array:
        """Return the most that any subset of `device_va` adds to each row, (buses, P, 2)."""
        tiers, magnitudes_va = self._tiers, _divide_powers(device_va)
        port_va = np.vstack([tiers.sum_ports(pair) for pair in np.split(magnitudes_va, 4)])
        cell_pu = _sweep_tier(tiers.cells, self._cell_pu, magnitudes_va)
        feeder_pu = _sweep_tier(tiers.feeders, self._feeder_pu, port_va)
        cell_pu += tiers.cells.trees.expand_to_buses(tiers.refer_to_cells(feeder_pu))
        return np.vstack([cell_pu, feeder_pu])


def _sweep_tier(tier: Tier, effects_pu: Float32Array, magnitudes_va: Float32Array) -> Float32Array:
    return np.asarray(
        accumulate_paths(tier.forest, _sum_branch_effects(tier.trees, effects_pu, magnitudes_va))
    )


@kernel
def _divide_powers(power_va: Phasors) -> Float32Array:
    """Return the magnitudes in `_DIRECTIONS` that sum to each power, (directions, homes)."""
    magnitudes_va = np.zeros((len(_DIRECTIONS), len(power_va)), np.float32)
    for home in range(len(power_va)):
        watts, var = power_va[home].real, power_va[home].imag
        for sector in range(len(_COORDINATES)):
            first_va = _COORDINATES[sector, 0, 0] * watts + _COORDINATES[sector, 0, 1] * var
            second_va = _COORDINATES[sector, 1, 0] * watts + _COORDINATES[sector, 1, 1] * var
            if min(first_va, second_va) > -0.01:  # rounding error at a sector's edge
                magnitudes_va[sector, home] = first_va
                magnitudes_va[(sector + 1) % len(_DIRECTIONS), home] = second_va
                break
    return magnitudes_va


@kernel
def _sum_branch_effects(
    trees: Trees, effects_pu: Float32Array, magnitudes_va: Float32Array
) -> Float32Array:
    """Return what each branch adds to the rows. `effects_pu` is by slot and direction."""
    phase_count, direction_count = len(trees.slots[0].load_effect), len(_DIRECTIONS)
    slot_va = np.zeros((len(trees.slots), direction_count), np.float32)
    branch_pu = np.zeros((len(trees.branches), phase_count, 2), np.float32)
    for connection in range(len(trees.connection_slot)):
        for direction in range(direction_count):
            slot_va[trees.connection_slot[connection], direction] += magnitudes_va[
                direction, connection
            ]
    for index in range(len(trees.slots) - 1, -1, -1):
        slot = trees.slots[index]
        for direction in range(direction_count):
            power_va = slot_va[index, direction]
            if power_va != 0:
                slot_va[slot.parent, direction] += power_va
                for phase in range(phase_count):
                    for side in range(2):
                        branch_pu[slot.bus, phase, side] += (
                            effects_pu[index, direction, phase, side] * power_va
                        )
    return branch_pu
