"""A failover between heads whose wall clocks differ."""

import dataclasses
from datetime import timedelta

import pytest

from cellvpp.simulator.virtual.network import GATEWAY
from tests.control.cell.polled.test_targets import start_run
from tests.simulator.virtual.clusters import CELL_GROUP


def cut_gateway(run):
    run.cluster.network.drop_rules.append(
        lambda packet: GATEWAY in (packet.source, packet.destination)
    )


def start_run_with_clock_offsets(targets_mw, *events):
    """Return the run, and the offsets of the nodes' wall clocks, which a test may change."""
    cluster = (run := start_run(targets_mw, 400, *events)).cluster
    offsets_s = [0] * len(cluster.nodes)
    for node_id, node in enumerate(cluster.nodes):

        def read_wall_clock(node_id=node_id):
            return cluster.read_wall_clock() + timedelta(seconds=offsets_s[node_id])

        node.kill()
        node.settings = dataclasses.replace(node.settings, read_wall_clock=read_wall_clock)
        node.start()
    return run, offsets_s


def test_slow_wall_clock_of_the_previous_head_does_not_end_its_setpoints_in_the_estimate():
    changes_w = []
    for offset_s in (0, -300):
        run, offsets_s = start_run_with_clock_offsets({0: -0.5})
        cluster = run.cluster
        cluster.run_for(20)
        offsets_s[head_node := cluster.find_head_node(CELL_GROUP)] = offset_s
        cluster.run_for(29.5)
        cut_gateway(run)
        cluster.kill_node(head_node)
        cluster.run_for(3)
        (head,) = cluster.list_heads(CELL_GROUP)
        commands = head.envelopes.offering.record.evidence.commands
        changes_w.append(commands.held_w @ (commands.held_expiry_s > head.context.now_s))
    assert changes_w[0] < -300_000
    assert changes_w[1] == pytest.approx(changes_w[0], rel=0.1)
