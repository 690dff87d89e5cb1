import numpy as np

from cellvpp.simulator.field_events import FieldLink
from tests.simulator.virtual.clusters import CELL_GROUP, start_cluster


def test_new_head_continues_from_the_last_loads_of_offline_homes():
    cluster = start_cluster(FieldLink(at_s=4, offline=0.3))
    cluster.run_for(24)
    old_head = cluster.list_heads(CELL_GROUP)[-1]
    old_sample = old_head.envelopes.sample
    assert old_sample.is_offline.any()

    cluster.kill_node(cluster.find_head_node(CELL_GROUP))
    cluster.run_for(8)

    head = cluster.list_heads(CELL_GROUP)[-1]
    assert head.context.epoch > old_head.context.epoch
    np.testing.assert_allclose(
        head.envelopes.sample.readings.unknown_load_w[old_sample.is_offline],
        old_sample.readings.unknown_load_w[old_sample.is_offline],
        atol=100,
    )
