"""A change that waits for gateways which have never reported names them."""

from cellvpp.api.model_changes import format_progress
from cellvpp.protocol.gateway_frames import GatewayFrame
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.control.model_change.support import (
    GRID,
    compile_change,
    get_model,
    start_change,
    wait_for_stage,
)
from tests.control.support import hold_messages


def start_change_without_gateways(**options):
    cluster = VirtualCluster(Scenario(grid=GRID))
    hold_messages(cluster, GatewayFrame)
    cluster.run_for(5)
    start_change(cluster, compile_change(cluster, added_homes=1), **options)
    cluster.run_for(15)
    assert "waiting for gateways [0]" in format_progress(get_model(cluster).change, 1)
    return cluster


def test_preparation_names_them_when_it_times_out():
    cluster = start_change_without_gateways(timeout_s=30)
    assert "gateways [0] have no readings" in wait_for_stage(cluster, "aborted").error


def test_activation_names_them_until_they_report():
    cluster = start_change_without_gateways(activation="at_once")
    assert get_model(cluster).version == 2
    cluster.network.drop_rules.clear()
    assert wait_for_stage(cluster, "active").silent_gateways == ()
