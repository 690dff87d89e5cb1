"""A plant of six feeders in two shards, and the true power of each resource."""

from uuid import uuid4

import numpy as np
from msgspec import json
from msgspec.structs import replace

from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.requests import (
    DeleteResource,
    GetResource,
    GetSchedule,
    ListReports,
    ListResources,
    Refusal,
    SetResource,
    SetSchedule,
)
from cellvpp.protocol.resources import ResourceList, ResourceView
from cellvpp.protocol.views import Report, ReportPage, ScheduleView
from tests.control.model_change import support
from tests.control.true_energy import create_meter

GRID = GridSpec(homes=1200, cells=12, feeders=6)  # feeders 0 and 1 are in shard 0


def start_cluster(*events, grid=GRID, resources=None, **tables):
    cluster = support.start_cluster(*events, grid=grid, **tables)
    for name, feeders in (resources or {}).items():
        assert set_resource(cluster, name, *feeders).feeders == feeders
    return cluster


def list_resources(cluster):
    return cluster.send_request(ListResources(), ResourceList)


def list_feeders(cluster):
    return {each.name: each.feeders for each in list_resources(cluster).resources}


def set_resource(cluster, name, *feeders):
    request = SetResource(name, feeders, list_resources(cluster).version, uuid4().hex)
    return cluster.send_request(request, ResourceView)


def delete_resource(cluster, name):
    request = DeleteResource(name, list_resources(cluster).version, uuid4().hex)
    return cluster.send_request(request, ResourceList)


def set_schedule(cluster, name, *blocks, minimum_stored_mwh=0.0):
    version = cluster.send_request(GetSchedule(name), ScheduleView).version
    request = SetSchedule(name, blocks, version, uuid4().hex, minimum_stored_mwh)
    return cluster.send_request(request, ScheduleView)


def list_reports(cluster, name):
    return cluster.send_request(ListReports(1000, resource=name), ReportPage).dispatches


def post_targets(cluster, gap_s=0.0, **changes_mw):
    """Post for each resource, `gap_s` apart, and return the answers by resource."""
    responses, node_id = {}, cluster.list_running_processes()[0].machine.settings.node_id
    for name, change_mw in changes_mw.items():
        target = replace(cluster.create_target(change_mw), resource=name)
        cluster.submit_request(
            node_id, target, lambda each, name=name: responses.update({name: each})
        )
        cluster.run_for(gap_s)
    cluster.wait_until(lambda: len(responses) == len(changes_mw))
    return {
        name: each if isinstance(each, Refusal) else json.decode(each, type=Report)
        for name, each in responses.items()
    }


def hold_targets(cluster, interval_count, gap_s=0.0, **changes_mw):
    """Post every 4 s. Return the last reports, at the end of the first one's interval."""
    for _ in range(interval_count):
        end_s = cluster.loop.now_s + 4
        reports = post_targets(cluster, gap_s, **changes_mw)
        cluster.loop.run_until(end_s)
    return reports


def measure_change_mw(cluster, name, has_rebound=True):
    feeder_ids, total_w = cluster.send_request(GetResource(name), ResourceView).feeders, 0
    for simulation in cluster.fleet.machine.simulations.values():
        homes, shard = simulation.homes, simulation.shard
        index = cluster.list_heads(0)[-1].context.topology.index
        home_counts = np.diff(index.layout.home_start[index.layout.cell_start])
        is_member = np.isin(np.asarray(shard.feeders), feeder_ids)
        homes.actuate_devices()
        meter = create_meter(homes, has_rebound)
        meter.set_cut_off_homes(
            ~is_member.repeat(home_counts[index.get_positions(shard, "feeders")])
        )
        total_w += meter.measure_interval().reachable_w
    return total_w / 1e6
