"""A plant in virtual time that has a schedule and no desk."""

import dataclasses
from datetime import timedelta
from uuid import uuid4

from cellvpp.protocol.requests import (
    CancelBlock,
    GetSchedule,
    ListReports,
    SetSchedule,
)
from cellvpp.protocol.schedule import Block
from cellvpp.protocol.views import ReportPage, ScheduleView
from tests.control.support import restart_every_node
from tests.control.true_energy import create_meter


def create_block(cluster, start_s, duration_s=300, **terms):
    return Block(cluster.read_wall_clock() + timedelta(seconds=start_s), duration_s, **terms)


def skew_wall_clocks(cluster):
    """Restart the nodes, and return the offsets of their wall clocks as a list to change."""
    offsets_s = [0] * len(cluster.nodes)
    for node_id, node in enumerate(cluster.nodes):

        def read_wall_clock(node_id=node_id):
            return cluster.read_wall_clock() + timedelta(seconds=offsets_s[node_id])

        node.settings = dataclasses.replace(node.settings, read_wall_clock=read_wall_clock)
    restart_every_node(cluster)
    return offsets_s


def get_schedule(cluster):
    return cluster.send_request(GetSchedule("default"), ScheduleView)


def set_schedule(cluster, *blocks):
    request = SetSchedule("default", blocks, get_schedule(cluster).version, uuid4().hex)
    return cluster.send_request(request, ScheduleView)


def cancel_block(cluster):
    request = CancelBlock("default", get_schedule(cluster).version, uuid4().hex)
    return cluster.send_request(request, ScheduleView)


def list_reports(cluster):
    return cluster.send_request(ListReports(1000), ReportPage).dispatches


def measure_power_mw(cluster, has_rebound=True):
    """Return the true change and the true net export."""
    change_w = net_export_w = 0
    for shard in cluster.fleet.machine.simulations.values():
        shard_change_w, shard_export_w = create_meter(shard.homes, has_rebound).measure_step()
        change_w, net_export_w = change_w + shard_change_w, net_export_w + shard_export_w
    return change_w / 1e6, net_export_w / 1e6


def sample_changes_mw(cluster, duration_s, has_rebound=True):
    """Return the true change after each second."""
    changes_mw = []
    for _ in range(duration_s):
        cluster.run_for(1)
        changes_mw.append(measure_power_mw(cluster, has_rebound)[0])
    return changes_mw
