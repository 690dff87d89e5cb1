"""A limit that stops inverters, judged by true power."""

import numpy as np
import pytest

from cellvpp.simulator.field_events import FieldLink
from cellvpp.simulator.field_settings import FieldSettings
from tests.control.limits.test_enforcement import (
    BINDING_DELAY_S,
    FEEDERS,
    lift_limit,
    list_limits,
    set_limit,
    start_cluster,
)
from tests.control.support import restart_every_node

STOP = {"export_limit_mw": 0, "stops_inverters": True}


def get_homes(cluster, shard):
    return cluster.fleet.machine.simulations[shard].homes


def measure_generation_w(cluster, shard):
    return get_homes(cluster, shard).equipment.powers.actual_w.sum(axis=0).clip(0)


@pytest.mark.parametrize("has_curves", [False, True])
def test_stop_ends_all_generation_through_an_outage_until_it_is_lifted(has_curves):
    cluster = start_cluster(field=FieldSettings(volt_var=has_curves))
    original_w, homes = measure_generation_w(cluster, 1).sum(), get_homes(cluster, 1)
    set_limit(cluster, feeders=(1,), export_limit_mw=0)
    cluster.run_for(12)
    assert measure_generation_w(cluster, 1).any()

    assert not set_limit(cluster, feeders=(1,), **STOP).is_met
    cluster.run_for(BINDING_DELAY_S)
    assert not measure_generation_w(cluster, 1).any()
    assert measure_generation_w(cluster, 0).any()
    for node_id in range(len(cluster.nodes)):
        cluster.kill_node(node_id)
    cluster.run_for(60)
    assert not measure_generation_w(cluster, 1).any()
    if has_curves:
        state = homes.inverters.response.state
        assert not state.is_energised[state.solar_va > 0].any()

    restart_every_node(cluster)
    cluster.wait_until(lambda: list_limits(cluster).limits[0].is_met, 60)
    lift_limit(cluster)
    cluster.run_for(30)
    assert measure_generation_w(cluster, 1).sum() > 0.8 * original_w


def test_stop_is_not_met_while_it_lists_a_home_that_may_still_generate():
    cluster = start_cluster(FieldLink(at_s=30, duration_s=120, cells=6, offline=0.1))
    set_limit(cluster, feeders=FEEDERS, export_limit_mw=0)
    cluster.run_for(30)

    set_limit(cluster, feeders=FEEDERS, **STOP)
    cluster.run_for(70)

    (view,) = list_limits(cluster).limits
    generation_w = np.concatenate([measure_generation_w(cluster, shard) for shard in range(3)])
    assert generation_w.any() and not view.is_met
    assert {home.id for home in view.unacknowledged_homes} >= set(np.flatnonzero(generation_w))
    assert not any(home.is_online for home in view.unacknowledged_homes)
    cluster.wait_until(lambda: list_limits(cluster).limits[0].is_met, 80)
