"""Changes on a three-phase grid whose planning bounds allow no export, in the realistic field."""

import numpy as np
import pytest

from cellvpp.arrays import EXPORT
from cellvpp.audit.records import Lapses, Violation
from cellvpp.grid.spec import GridSpec
from cellvpp.model.physics_digest import mark_unchanged_feeders
from cellvpp.simulator.field_settings import FieldSettings
from tests.control.model_change.support import (
    compile_change,
    get_model,
    list_faults,
    start_change,
    start_cluster,
)

GRID = GridSpec(homes=600, cells=6, feeders=4, phases=3)


def sum_export_limits_w(cluster):
    """Return each feeder's total in the newest round."""
    totals_w = []
    for shard in cluster.topology.shards:
        head = cluster.list_heads(shard.cell_group)[-1]
        index = head.context.topology.index
        feeders = index.get_positions(index.shards[shard.id], "feeders")
        home_start = index.layout.home_start[index.layout.cell_start[feeders]]
        limits_w = head.state.ledger.limits[EXPORT]
        totals_w.extend(np.add.reduceat(limits_w, home_start - home_start[0]))
    return np.array(totals_w)


@pytest.mark.parametrize("solar_count", [0, 30])
def test_feeders_with_unchanged_physics_keep_their_leases(solar_count):
    """New solar systems change the allocation once they report, which is after the activation."""
    cluster = start_cluster(grid=GRID, field=FieldSettings(model="realistic"))
    cluster.run_for(12)
    initial_w = sum_export_limits_w(cluster)
    assert (initial_w > 50_000).all()
    index = compile_change(cluster, added_solar_systems=solar_count, replaced_transformers=1)
    is_unchanged = np.concatenate(
        list(map(mark_unchanged_feeders, cluster.topology.shards, index.shards))
    )
    assert np.count_nonzero(is_unchanged) == 3
    start_change(cluster, index)
    for _ in range(22):
        head = cluster.list_heads(cluster.topology.shards[0].cell_group)[-1]
        fraction = 0.8 if solar_count and head.model.version == 2 else 0.9
        cluster.run_for(2)
        assert (sum_export_limits_w(cluster) > fraction * initial_w)[is_unchanged].all()
    assert get_model(cluster).version == 2
    assert sum_export_limits_w(cluster).all()
    assert list_faults(cluster, Violation) == []
    assert not any(record.unforced_count for record in list_faults(cluster, Lapses))
