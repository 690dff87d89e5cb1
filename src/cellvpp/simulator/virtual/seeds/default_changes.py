"""Moves defaults between homes and between cells at random times, until the time of repair.

The targets need not fit, and the two tiers learn them at different times. Safety must not depend
on either.
"""

import random

import numpy as np
from numpy.typing import ArrayLike

from cellvpp.control.cell.head import CellHead
from cellvpp.control.feeder.head import FeederHead
from cellvpp.simulator.virtual.cluster import VirtualCluster


def schedule_default_changes(cluster: VirtualCluster, repair_at_s: float) -> None:
    rng = random.Random(f"default changes {cluster.scenario.seed}")
    if rng.random() < 0.6:
        return
    for shard in cluster.topology.shards:
        groups, at_s = (shard.cell_group, shard.feeder_group), 0.0
        while (at_s := at_s + rng.expovariate(1 / 12)) < repair_at_s:
            factors = np.reshape(rng.choices((0, 0.5, 1, 2), k=2 * len(shard.homes)), (2, -1))
            for group in groups:
                change_s = min(at_s + rng.uniform(0, 4), repair_at_s)
                cluster.loop.call_later(change_s, scale_defaults, cluster, group, factors)
        for group in groups:
            cluster.loop.call_later(repair_at_s, scale_defaults, cluster, group, 1.0)


def scale_defaults(cluster: VirtualCluster, group: int, factors: ArrayLike) -> None:
    """Make the present heads of `group` aim for the model's defaults times `factors`.

    A default that forbids generation stays.
    """
    for head in cluster.list_heads(group):
        if not isinstance(head, CellHead | FeederHead):
            raise TypeError(f"group {group} has no defaults")
        model = head.model.cells
        signed_w = model.signed_defaults_w
        scaled_w = signed_w * np.resize(factors, signed_w.shape)
        defaults_w = np.where(signed_w < 0, signed_w, scaled_w).astype(np.int32)
        if isinstance(head, CellHead):
            head.envelopes.issuer.target_defaults_w = defaults_w
        else:
            cells = np.arange(len(head.model.shard.cells), dtype=np.int32)
            grants = model.compute_least_grants(defaults_w, cells)
            head.grants.target_defaults = grants.astype(np.int32)
