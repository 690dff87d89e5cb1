"""The effect of one home's added load on the voltage rows of both tiers."""

from typing import Final

import numpy as np

from cellvpp.envelopes.safety.load_effects import bound_load_effect
from cellvpp.envelopes.safety.sweeps import VOLTAGE
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import Float32Array

APPLIANCE_W: Final = 7400  # the most that a 32 A circuit carries at 230 V


def bound_single_load_pu(tiers: Tiers, load_w: Float32Array) -> tuple[Float32Array, Float32Array]:
    """Return what any one home's `load_w` adds to the cells' rows and to the feeders' rows."""
    trees = tiers.cells.trees
    largest_w = np.maximum.reduceat(load_w, trees.connection_start[:-1])
    port_w = tiers.sum_ports(np.stack([load_w, load_w]))[0]
    port_w = np.minimum(port_w, largest_w.repeat(trees.phase_count))
    feeder_pu = bound_load_effect(tiers.feeders.trees, port_w, True)[VOLTAGE]
    cell_pu = bound_load_effect(trees, load_w, True)[VOLTAGE]
    return cell_pu + trees.expand_to_buses(tiers.refer_to_cells(feeder_pu)), feeder_pu
