"""Creating, changing and deleting resources."""

import pytest
from msgspec.structs import replace

from cellvpp.control.dispatcher import resource_store
from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.requests import GetCapacity, GetReport, ListReports, SetResource
from cellvpp.protocol.resources import ResourceView
from cellvpp.protocol.views import Capacity, Report, ReportPage
from tests.control.dispatcher.resources.support import (
    delete_resource,
    hold_targets,
    list_feeders,
    list_reports,
    list_resources,
    measure_change_mw,
    post_targets,
    set_resource,
    set_schedule,
    start_cluster,
)
from tests.control.dispatcher.schedule.support import create_block
from tests.control.support import restart_every_node

FEEDERS = {"default": [1, 2, 4, 5], "north": [0, 3]}


@pytest.fixture
def cluster():
    return start_cluster(resources={"north": [0, 3]})


def test_other_feeders_form_the_default_resource_and_capacities_add(cluster):
    assert list_feeders(cluster) == FEEDERS
    parts = [cluster.send_request(GetCapacity(0, name), Capacity) for name in FEEDERS]
    whole = cluster.send_request(GetCapacity(0, "*"), Capacity)
    for field in ("home_count", "leased_home_count", "down_mw", "stored_mwh", "baseline_mw"):
        total = sum(getattr(each, field) for each in parts)
        assert total == pytest.approx(getattr(whole, field), abs=1e-5)
    assert 0 < parts[1].down_mw < parts[0].down_mw


def test_invalid_change_is_refused_and_changes_nothing(cluster, monkeypatch):
    table = list_resources(cluster)
    for refusal, reason, text in [
        (set_resource(cluster, "south", 1, 3), "conflict", "feeder 3 is in resource 'north'"),
        (set_resource(cluster, "north", 0, 6), "invalid_request", "no feeder 6"),
        (set_resource(cluster, "north", "absent"), "invalid_request", "no feeder 'absent'"),
        (set_resource(cluster, "north"), "invalid_request", "empty"),
        (set_resource(cluster, "Default", 1), "invalid_request", "always has"),
        (delete_resource(cluster, "default"), "invalid_request", "always has"),
        (delete_resource(cluster, "south"), "not_found", "no resource"),
        (post_targets(cluster, south=-0.1)["south"], "not_found", "no resource"),
        (cluster.send_request(GetCapacity(0, "south"), Capacity), "not_found", "no resource"),
        (cluster.send_request(ListReports(resource="x"), ReportPage), "not_found", "no resource"),
    ]:
        assert refusal.reason == reason
        assert text in refusal.message
    monkeypatch.setattr(resource_store, "MAX_RESOURCE_COUNT", 1)
    assert "already 1 resources" in set_resource(cluster, "south", 1).message
    assert list_resources(cluster) == table


def test_name_selects_its_own_feeder_beside_one_that_differs_only_in_case(cluster, monkeypatch):
    (head,) = cluster.list_heads(DISPATCHER_GROUP)
    topology = head.context.topology
    names = "a", "Hill-1a", "Hill-1A", "d", "e", "f"
    monkeypatch.setattr(topology, "index", replace(topology.index, feeder_names=names))
    assert set_resource(cluster, "south", "Hill-1a").feeders == [1]
    assert "differs only in case" in set_resource(cluster, "south", "HILL-1A").message


def test_resource_without_a_feeder_has_no_block(cluster):
    block = create_block(cluster, 3600, export_change_mw=-0.1)
    set_schedule(cluster, "default", block)
    assert "no feeder for its blocks" in set_resource(cluster, "south", 1, 2, 4, 5).message
    set_schedule(cluster, "default")
    assert set_resource(cluster, "south", 1, 2, 4, 5).feeders == [1, 2, 4, 5]
    assert "has no feeder" in set_schedule(cluster, "default", block).message


def test_delayed_copy_neither_fails_nor_undoes_a_later_change(cluster):
    name = cluster.topology.index.feeder_names[1]
    request = SetResource("south", (name.upper(),), list_resources(cluster).version, "first")
    view = cluster.send_request(request, ResourceView)
    assert view.feeders == [1]
    assert cluster.send_request(request, ResourceView) == view
    set_resource(cluster, "south", 2)
    assert cluster.send_request(request, ResourceView).reason == "conflict"
    delete_resource(cluster, "south")
    assert cluster.send_request(request, ResourceView).reason == "conflict"
    assert list_feeders(cluster) == FEEDERS


def test_default_resource_without_a_feeder_refuses_targets(cluster):
    set_resource(cluster, "south", 1, 2, 4, 5)
    reports = post_targets(cluster, default=-0.1, south=-0.1)
    assert "has no feeder" in reports["default"].message
    assert cluster.send_request(GetCapacity(), Capacity).home_count == 0
    assert reports["south"].shortfall_mw < 0.001


def test_feeder_with_a_committed_block_keeps_its_resource(cluster):
    set_schedule(cluster, "north", create_block(cluster, -280, export_change_mw=-0.05))
    for refusal in (set_resource(cluster, "north", 0), delete_resource(cluster, "north")):
        assert "has a committed block of resource 'north'" in refusal.message
    assert set_resource(cluster, "north", 0, 1, 3).feeders == [0, 1, 3]
    set_schedule(cluster, "default", create_block(cluster, -280, export_change_mw=0.02))
    assert "committed block of resource 'default'" in set_resource(cluster, "south", 2).message
    cluster.run_for(6)
    assert measure_change_mw(cluster, "north") == pytest.approx(-0.05, abs=0.002)
    cluster.run_for(15)
    set_schedule(cluster, "north", create_block(cluster, 3600, export_change_mw=-0.05))
    assert "clear its schedule" in delete_resource(cluster, "north").message
    assert set_resource(cluster, "north", 0).feeders == [0]


def test_moved_feeder_follows_its_new_resource(cluster):
    hold_targets(cluster, 2, north=0.05, default=-0.2)
    set_resource(cluster, "north", 1, 3, 4)
    reports = hold_targets(cluster, 1, north=0.05, default=-0.2)
    for name, report in reports.items():
        assert report.shortfall_mw < 0.001
        assert measure_change_mw(cluster, name) == pytest.approx(report.target_mw, abs=0.004)
    cluster.run_for(20)
    for name in reports:
        for report in list_reports(cluster, name):
            assert report.final_range_mw[0] < report.target_mw < report.final_range_mw[1]
            assert report.final_mw == pytest.approx(report.target_mw, abs=0.006)


def test_change_during_a_dispatch_waits_for_its_report(cluster):
    responses = []
    target = replace(cluster.create_target(-0.1), resource="north")
    cluster.submit_request(0, target, responses.append)
    state = cluster.list_heads(DISPATCHER_GROUP)[0].state
    cluster.wait_until(lambda: state.resources["north"].open_plan)
    request = SetResource("north", (0,), state.resource_changes["north"].version, "change")
    assert cluster.send_request(request, ResourceView).feeders == [0]
    (report,) = list_reports(cluster, "north")
    assert report.confirmed_mw == pytest.approx(-0.1, abs=0.001)


def test_deleted_resource_keeps_its_reports(cluster):
    target = replace(cluster.create_target(-0.1), resource="north")
    report = cluster.send_request(target, Report)
    delete_resource(cluster, "north")
    assert list_reports(cluster, "north") == [report]
    assert cluster.send_request(GetReport(report.sequence), Report) == report
    assert cluster.send_request(target, Report) == report
    assert cluster.send_request(replace(target, export_change_mw=1), Report).reason == "conflict"
    assert hold_targets(cluster, 1, default=0.05)["default"].shortfall_mw < 0.001
    assert measure_change_mw(cluster, "default") == pytest.approx(0.05, abs=0.004)


def test_resources_and_reports_survive_a_snapshot_and_a_restart(cluster):
    hold_targets(cluster, 2, north=0.05, default=-0.2)
    cluster.run_for(20)
    reports = {name: list_reports(cluster, name) for name in FEEDERS}
    parts = cluster.list_heads(DISPATCHER_GROUP)[0].state.create_snapshot()
    restored = DispatcherState()
    restored.restore_snapshot(parts)
    assert restored.create_snapshot() == parts
    for name, expected in reports.items():
        assert restored.resources[name].archive.list_page(ListReports()).dispatches == expected
    restart_every_node(cluster)
    assert list_feeders(cluster) == FEEDERS
    assert {name: list_reports(cluster, name) for name in FEEDERS} == reports
    assert post_targets(cluster, north=0.05)["north"].sequence == 5
