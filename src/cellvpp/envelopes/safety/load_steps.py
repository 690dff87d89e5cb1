"""The effect of one home's added load on the voltage rows of both tiers."""

from typing import Final

import numpy as np

from cellvpp.envelopes.safety.joint_trees import JointTrees
from cellvpp.envelopes.safety.load_effects import bound_load_effect
from cellvpp.envelopes.safety.sweeps import VOLTAGE
from cellvpp.envelopes.safety.tiers import sum_ports
from cellvpp.numerics.arrays import Float32Array

APPLIANCE_W: Final = 7400  # the most that a 32 A circuit carries at 230 V


def bound_single_load_pu(joint: JointTrees, load_w: Float32Array) -> Float32Array:
    """Return what any one home's `load_w` adds to the rows of all LV and then all MV buses."""
    trees, feeders, port_nodes, ratio = joint
    largest_w = np.maximum.reduceat(load_w, trees.connection_start[:-1])
    port_w = sum_ports(trees, np.stack([load_w, load_w]))[0]
    port_w = np.minimum(port_w, largest_w.repeat(trees.phase_count))
    feeder_pu = bound_load_effect(feeders, port_w, True)[VOLTAGE]
    cell_pu = bound_load_effect(trees, load_w, True)[VOLTAGE]
    cell_pu += trees.expand_to_buses(feeder_pu[port_nodes] * ratio[:, None, None])
    return np.concatenate([cell_pu, feeder_pu])
