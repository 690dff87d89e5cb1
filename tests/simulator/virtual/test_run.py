import json

import pytest

from cellvpp.audit.records import Lapses
from cellvpp.audit.run import audit_run
from cellvpp.errors import InputError
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.field_events import CutCells, DerateFeeders
from cellvpp.simulator.node_events import (
    CutLinks,
    FailDisk,
    KillNode,
    PartitionNode,
    PauseNode,
    SlowDisk,
)
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.run import run_virtual
from checks.harness.processes import run_cli
from tests.grid.support import copy_example
from tests.simulator.virtual.clusters import EXTENSION_S

PERIOD = {"at_s": 7.0, "duration_s": 6.0}  # covers dispatches 2 and 3


def play_event(event, duration_s=24):
    scenario = Scenario(
        duration_s=duration_s,
        grid=GridSpec(homes=600, cells=6, feeders=2),
        desk=DeskTable(targets=(Target(at_s=0, export_change_mw=-0.2),)),
        events=(event,),
    )
    records = run_virtual(scenario, None, lambda record: None)
    result = audit_run(records)
    assert (result.findings, result.missing_records) == ([], [])
    return records, result


def check_on_target(post, score):
    assert score.on_target
    assert post.report.delivered_mw == pytest.approx(score.true_mw, rel=0.02)


@pytest.mark.parametrize(
    "event",
    [
        KillNode(node=[0, 1], **PERIOD),
        PauseNode(node=[0, 1], **PERIOD),
        FailDisk(node="all", **PERIOD),
    ],
    ids=lambda event: event.kind,
)
def test_fault_of_a_majority_stops_dispatch_until_it_ends(event):
    records, result = play_event(event)
    assert [post.index for post in records.desk if post.report is None] == [2]
    check_on_target(records.desk[-1], result.scores[-1])
    lapses = records.list_field_records(Lapses)
    assert not any(result.scores[-1].at_s <= item.time_s < records.duration_s for item in lapses)


@pytest.mark.parametrize("one_way", [False, True])
def test_partition_of_the_dispatcher_head_only_delays_one_report(one_way):
    records, result = play_event(PartitionNode(at_s=8, node="dispatcher_head", one_way=one_way))
    assert records.desk[2].latency_s > 0.2
    assert result.unforced_lapse_count == 0
    for post, score in zip(records.desk, result.scores, strict=True):
        check_on_target(post, score)


def test_cut_link_of_the_dispatcher_head_only_delays_one_report():
    records, result = play_event(CutLinks(at_s=8, node="dispatcher_head", peers=[0]))
    assert [post.index for post in records.desk if post.latency_s > 0.2] == [2]
    for post, score in zip(records.desk, result.scores, strict=True):
        check_on_target(post, score)


@pytest.mark.parametrize(
    ("peers", "message"), [([1, 2], "use partition_node"), ([3], "has nodes 0 to 2")]
)
def test_cut_links_needs_known_peers_and_a_node_that_can_relay(peers, message):
    with pytest.raises(InputError, match=message):
        play_event(CutLinks(at_s=8, node=0, peers=peers))


def test_slow_disks_delay_a_dispatch_by_its_commits():
    records, _ = play_event(SlowDisk(node="all", fsync_ms=100, **PERIOD))
    assert [post.index for post in records.desk if post.latency_s > 0.2] == [2, 3]


def test_cell_that_is_cut_from_its_feeder_lapses_and_is_reported():
    records, result = play_event(
        CutCells(at_s=1, cells=1, link="feeder"), duration_s=28 + EXTENSION_S
    )
    assert records.desk[-1].report.unavailable_cell_count == 1
    assert records.list_field_records(Lapses)
    assert result.unforced_lapse_count == 0


def test_derate_is_posted_and_lifted():
    event = DerateFeeders(at_s=1, duration_s=30, feeders=2, factor=0.5)
    records, _ = play_event(event, duration_s=40)
    factors = [record.rating_factor[0] for _, record in records.headroom]
    assert (factors[0], min(factors), factors[-1]) == (1, 0.5, 1)


def test_study_charges_batteries_in_the_morning(tmp_path, monkeypatch):
    monkeypatch.setattr("cellvpp.simulator.virtual.run.MAX_DETAILED_DURATION_S", 60)
    scenario = tmp_path / "study.toml"
    scenario.write_text('start_time = "09:00"\nduration_s = 600\n[grid]\nhomes = 600\n')
    assert (
        run_cli("simulate", str(scenario), "--virtual-time", "--output", str(tmp_path / "run")) == 0
    )
    rows = list(map(json.loads, (tmp_path / "run/dispatches.jsonl").read_text().splitlines()))
    assert len(rows) == 150
    assert rows[-1]["devices"]["battery_energy_wh"] > rows[0]["devices"]["battery_energy_wh"]


def test_register_with_a_polled_home_runs(tmp_path):
    network = copy_example(tmp_path)
    (network / "homes.csv").write_text(
        "name,bus,solar_kw,lease_class\na,hill-4,5,direct\nb,hill-4,5,polled"
    )

    scenario = Scenario(duration_s=8, grid=GridSpec(network=str(network)))
    records = run_virtual(scenario, None, lambda record: None)

    assert [post.report is not None for post in records.desk] == [True, True]
    assert audit_run(records).findings == []
