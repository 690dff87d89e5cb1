"""Regulators and reverse ratings in the MV network of the envelope model."""

from typing import Final

import numpy as np

from cellvpp.arrays import Float32Array, Float64Array
from cellvpp.envelopes.safety.network import Network, sum_paths
from cellvpp.envelopes.safety.zones import ZONE
from cellvpp.grid.model import FIXED_GENERATION_W, Grid

# The most that a negative sequence at the input moves a cell's phase, relative to a sensed phase.
# One tap for all phases doubles it. Three taps equalise the magnitudes, but not the angles.
_GANGED_IMBALANCE_GAIN: Final = 2.0
_PER_PHASE_IMBALANCE_GAIN: Final = 0.5
_SIGNS: Final = np.array([[1], [-1]])


def add_zones(
    network: Network, grid: Grid, source_pu: Float64Array, imbalance: Float32Array
) -> Network:
    """`imbalance` is each branch's deviation from unbalanced uncontrolled power."""
    mv, buses = grid.mv, np.flatnonzero(grid.regulators.tap_step)
    if not len(buses):
        return network
    regulators, zones = grid.regulators.select_buses(buses), np.zeros(len(mv.parent), ZONE)
    feeders = mv.bus_start.searchsorted(buses, side="right") - 1
    sum_paths(mv.bus_start, mv.parent, imbalance)
    gain = np.where(regulators.is_per_phase, _PER_PHASE_IMBALANCE_GAIN, _GANGED_IMBALANCE_GAIN)
    gain *= mv.resistance_pu.shape[1] > 1
    source_squares = source_pu[:, feeders] ** 2
    band_squares = np.square([regulators.max_voltage_pu, regulators.min_voltage_pu])
    tap_squares = (
        np.sort(regulators.compute_ratio([regulators.min_tap, regulators.max_tap]), 0) ** 2
    )
    band_deviation = _SIGNS * (band_squares - source_squares) + gain * imbalance[buses]
    zones["is_regulated"][buses], zones["imbalance_gain"][buses] = 1, gain
    zones["band_deviation"][buses], zones["last_tap_gain"][buses] = band_deviation.T, tap_squares.T
    zones["last_tap_deviation"][buses] = (_SIGNS * (tap_squares - 1) * source_squares).T
    # No bound in a zone implies one at its input.
    network.branches["is_leaf"][mv.bus_start[feeders] + mv.parent[buses].clip(0)] = 1
    return network._replace(zones=zones)


def apply_reverse_ratings(network: Network, grid: Grid) -> None:
    """Occupy the derated part of a rating with export that causes no voltage rise."""
    if (derating := grid.substations.reverse_derating).size:
        rating_va = grid.mv.rating_va * network.rating_voltage_pu.repeat(np.diff(network.bus_start))
        network.branches["flow"][..., FIXED_GENERATION_W] += (derating * rating_va)[:, None]
