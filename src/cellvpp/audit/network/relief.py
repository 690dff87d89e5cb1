"""Finds how far lower limits could reduce an excursion.

A limit can only move a home's device power toward zero. The best such powers are a corner of the
box between zero and the present powers, on the cell's whole feeder.
"""

from typing import Final

import numpy as np
from numpy.typing import ArrayLike

from cellvpp.audit.network.box import Box
from cellvpp.audit.network.feeder_step import FeederStep
from cellvpp.audit.network.shard import ShardNetwork
from cellvpp.audit.true_state import HomePowers
from cellvpp.audit.voltage import NORMAL_ALLOWANCE_PU, TOLERANCE_PU
from cellvpp.numerics.arrays import MAX_HOME_POWER_W, SOLAR, BoolArray, Float32Array

MIN_RELIEF_PU: Final = 0.005


def find_relievable(excess_pu: Float32Array, relief_pu: ArrayLike) -> BoolArray:
    """Mark where `relief_pu` is large, or ends `excess_pu` and is above the devices' allowance."""
    required_pu = excess_pu.clip(NORMAL_ALLOWANCE_PU + TOLERANCE_PU, MIN_RELIEF_PU)
    return np.asarray((excess_pu > TOLERANCE_PU) & (np.asarray(relief_pu) >= required_pu))


def compute_relief_pu(
    network: ShardNetwork, step: FeederStep, powers: HomePowers, is_fixed: BoolArray | bool
) -> Float32Array:
    """Return by how much each cell's excess can fall, while the homes in `is_fixed` do not move."""
    world, feeder, excess_pu = network.world, step.feeder, step.excess_pu
    present, actual_w = network.history.get_present(feeder), powers.actual_w[:, feeder.homes]
    above_envelope_w = (present.load_alone.active_w + present.load_w).astype(np.int32)
    power_w = actual_w.sum(axis=0, dtype=np.int32) - above_envelope_w
    is_noncompliant = np.isin(
        np.arange(len(power_w)) + feeder.homes.start, world.noncompliant_homes
    )
    kept_solar_w = (actual_w[SOLAR] - above_envelope_w).clip(min=0) * is_noncompliant
    limited_w = np.where(is_fixed, power_w, power_w.clip(0, kept_solar_w))
    is_obedient = above_envelope_w <= 0  # a home that ignores its limit does not absorb either
    ratios, curve_var = world.absorbed_var_per_kw, world.curve_var
    box = Box.from_ratings(feeder.grid, np.full((2, len(power_w)), MAX_HOME_POWER_W, np.int32))
    box = box.replace_arrays(
        minimum_w=np.minimum(power_w, limited_w),
        maximum_w=np.maximum(power_w, limited_w),
        absorbed_var_per_kw=None if ratios is None else ratios[feeder.homes] * is_obedient,
        curve_var=None if curve_var is None else curve_var[feeder.homes],
    )
    relief_pu = np.zeros_like(excess_pu)
    for corner in box.list_corners():
        probe = feeder.measure_constraints(box.build_corner(corner, present))
        if not probe.has_diverged:
            remaining_pu = network.limits.normal.compute_excess_pu(probe.extremes_pu)
            np.maximum(relief_pu, excess_pu - remaining_pu, out=relief_pu)
    return relief_pu
