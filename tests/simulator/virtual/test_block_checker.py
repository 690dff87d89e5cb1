"""Each test alters the frames of a correct run, and expects one error of the checker."""

import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.errors import SafetyError
from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.gateway_frames import Envelopes
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, ScenarioBlock
from cellvpp.simulator.virtual.checkers.blocks import BlockChecker
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun

CANCEL_S = 20


def start_run(cancel_at_s=CANCEL_S):
    """Return a cluster, and its newest packet with block terms."""
    scenario = Scenario(
        duration_s=8,
        grid=GridSpec(homes=30, batteries=15, cells=3, feeders=1),
        field=FieldSettings(polled_fraction=1, polled_battery_fraction=1, poll_interval_s=10),
        desk=DeskTable(blocks=(ScenarioBlock(0, net_export_mw=-0.1, cancel_at_s=cancel_at_s),)),
    )
    cluster, packets = VirtualCluster(scenario, physics_step_s=4), []
    checker = BlockChecker(cluster)
    VirtualRun(cluster).desk.schedule_observers.append(checker.check_answer)
    cluster.network.add_observer(Envelopes, packets.append)
    cluster.run_for(CANCEL_S - 1)
    assert packets[-1].message.block_export_limit_w is not None
    return cluster, packets[-1]


def send_again(cluster, packet, **changes):
    """The copy has a token of the present time."""
    token = packet.message.token._replace(time_s=cluster.loop.now_s)
    frame = replace(packet.message, token=token, **changes)
    cluster.network.send_packet(replace(packet, message=frame))


def test_terms_after_the_order_of_a_cancelled_block_has_expired_are_refused():
    cluster, packet = start_run()
    cluster.run_for(20)
    assert cluster.environment.counters["block cancelled"] == 1
    with pytest.raises(SafetyError, match="outlast committed_until"):
        send_again(cluster, packet, block_end_ms=packet.message.block_end_ms - 21_000)


def test_term_above_the_envelope_is_refused():
    cluster, packet = start_run()
    with pytest.raises(SafetyError, match="exceeds its envelope"):
        send_again(cluster, packet, block_export_limit_w=packet.message.export_limit_w.clip(0) + 1)


def test_term_that_ends_after_its_block_is_refused():
    cluster, packet = start_run(cancel_at_s=None)
    with pytest.raises(SafetyError, match="end after their block"):
        send_again(cluster, packet, block_end_ms=np.full_like(packet.message.block_end_ms, 290_000))


def test_terms_before_any_commit_are_refused():
    cluster, packet = start_run()
    unscheduled = VirtualCluster(cluster.scenario)
    BlockChecker(unscheduled)
    with pytest.raises(SafetyError, match="no committed block"):
        send_again(unscheduled, packet)
