"""P1 and P2 with positive and negative defaults. The promise checkers raise from `run_for`."""

import pytest

from cellvpp.audit.records import Violation
from cellvpp.grid.spec import GridSpec
from cellvpp.numerics.arrays import EXPORT
from cellvpp.simulator.field_settings import FieldSettings
from tests.control.model_change.support import apply_change, list_faults, start_cluster
from tests.control.model_change.test_changes import collect_state


@pytest.mark.parametrize(("phase_count", "polled_fraction"), [(1, 0.5), (3, 0)])
def test_defaults_are_safe_after_a_failover_a_model_change_and_a_total_stop(
    phase_count, polled_fraction
):
    field = FieldSettings(model="realistic", polled_fraction=polled_fraction, poll_interval_s=16)
    grid = GridSpec(homes=48, cells=4, feeders=2, phases=phase_count, seed=3)
    cluster = start_cluster(grid=grid, field=field)
    cluster.kill_node(node_id := cluster.find_head_node(cluster.topology.shards[0].cell_group))
    cluster.run_for(8)
    cluster.nodes[node_id].start()
    apply_change(cluster, added_solar_systems=5, replaced_transformers=1)
    cluster.run_for(8)

    for node_id in range(len(cluster.nodes)):
        cluster.kill_node(node_id)
    cluster.run_for(110)

    default_w = collect_state(cluster, lambda homes: homes.leases.state.default_w)
    assert default_w[EXPORT].sum() > 0 if phase_count == 1 else default_w[EXPORT].sum() < 0
    assert (collect_state(cluster, lambda homes: homes.leases.state.applied_w) <= default_w).all()

    for node in cluster.nodes:
        node.start()
    cluster.run_for(30)

    assert collect_state(cluster, lambda homes: homes.leases.state.is_leased).mean() > 0.9
    assert list_faults(cluster, Violation) == []
