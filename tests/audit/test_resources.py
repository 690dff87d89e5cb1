"""Each resource's reports are audited against its own true power."""

import dataclasses

import pytest
from msgspec.structs import replace

from cellvpp.audit.run import audit_run
from cellvpp.errors import InputError
from cellvpp.simulator.scenario import load_scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun

SCENARIO = """
duration_s = 40
grid = { homes = 1200, cells = 12, feeders = 6 }
desk = { targets = [{ at_s = 0, export_change_mw = -0.3 }] }

[[resources]]
name = "north"
feeders = [0, 3]
blocks = [{ at_s = 0, export_change_mw = 0.06 }]
regulation_mw = 0.02

[[resources]]
name = "south"
feeders = [4]
targets = [{ at_s = 0, net_export_mw = 0.05 }]
"""


def load_text(directory, text):
    (path := directory / "scenario.toml").write_text(text)
    return load_scenario(path)


@pytest.fixture(scope="module")
def records(tmp_path_factory):
    scenario = load_text(tmp_path_factory.mktemp("resources"), SCENARIO)
    return VirtualRun(VirtualCluster(scenario, shard_count=2)).play_to_end()


def test_each_resource_is_scored_by_its_own_power(records):
    result = audit_run(records)
    assert result.findings == result.missing_records == []
    scores = {"default": result.scores, **result.other_scores}
    assert sum(records.select_resource(name).resource_home_count for name in scores) == 1200
    assert not any(score.missed_deadline for own in scores.values() for score in own)
    assert all(score.on_target for score in scores["default"] + scores["north"][1:])
    assert scores["south"][-1].true_net_export_mw == pytest.approx(0.05, abs=0.01)


def test_report_with_the_power_of_another_resource_is_false(records):
    def copy_range(post):
        range_mw = records.desk[post.index].report.expected_range_mw
        report = replace(post.report, expected_mw=range_mw[0], expected_range_mw=range_mw)
        return replace(post, report=report) if post.resource == "north" else post

    changed = dataclasses.replace(records, other_desks=list(map(copy_range, records.other_desks)))
    assert audit_run(changed).count_violations()["false_report"] > 0


def test_lost_report_of_another_resource_is_found(records):
    stored = [each for each in records.stored_reports if each.resource != "south"]
    result = audit_run(dataclasses.replace(records, stored_reports=stored))
    assert result.count_violations()["lost_dispatch"] == records.dispatch_count


@pytest.mark.parametrize(
    ("old", "new"),
    [("[4]", "[3]"), ("[4]", "[6]"), ("[4]", "[1, 2, 4, 5]"), ('"south"', '"default"')],
)
def test_invalid_resources_are_refused(tmp_path, records, old, new):
    scenario = load_text(tmp_path, SCENARIO.replace(old, new))
    with pytest.raises(InputError, match="resources need"):
        scenario.check_events(records.topology.layout, 3)
