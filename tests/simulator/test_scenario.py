import random
from pathlib import Path

import pytest

from cellvpp.errors import InputError
from cellvpp.grid.source import open_grid
from cellvpp.protocol.views import GroupStatus, Status
from cellvpp.simulator.node_events import select_nodes
from cellvpp.simulator.scenario import list_bundled_names, load_scenario
from tests.live_cluster import write_scenario

REPOSITORY = Path(__file__).parents[2]
FAULT_SCENARIOS = sorted(map(str, (REPOSITORY / "scenarios").glob("*.toml")))


def list_targets(path):
    return [
        (each.at_s, each.export_change_mw) for each in load_scenario(path).list_dispatch_targets()
    ]


@pytest.mark.parametrize(
    "name", list_bundled_names() + FAULT_SCENARIOS, ids=lambda name: Path(name).stem
)
def test_shipped_scenario_fits_its_grid(name):
    reads_public_data = name in FAULT_SCENARIOS and "shared/data" in Path(name).read_text()
    if reads_public_data and not (REPOSITORY.parent / "shared/data").exists():
        pytest.skip("the public regulation signal is absent")
    scenario = load_scenario(name)
    scenario.check_events(open_grid(scenario.grid).layout, scenario.cluster.nodes or 3)
    assert scenario.grid.seed == scenario.seed


def test_each_target_is_posted_until_the_next(tmp_path):
    targets = [{"at_s": 0.7, "export_change_mw": -1}, {"at_s": 2.1, "export_change_mw": 2}]
    path = write_scenario(tmp_path, duration_s=2.8, desk={"interval_s": 0.7, "targets": targets})
    assert list_targets(path) == [(0, 0), (0.7, -1), (1.4, -1), (2.1, 2)]


def test_targets_file_is_relative_to_the_scenario_and_may_come_from_a_spreadsheet(tmp_path):
    (tmp_path / "signal.csv").write_bytes(
        b"\xef\xbb\xbfat_s;export_change_mw\r\n0;-1,5\r\n4;2\r\n;\r\n"
    )
    path = write_scenario(tmp_path, duration_s=8.5, desk={"targets_file": "signal.csv"})
    assert list_targets(path) == [(0, -1.5), (4, 2), (8, 2)]


@pytest.mark.parametrize(
    "content",
    [
        "Time,Export change (kW),Note\n2026-07-01T23:59:58Z,-1500,a\n2026-07-02T00:00:02Z,2000",
        "at_s,export_change_mw\n1782864000,-1.5\n1782864004,2",
    ],
)
def test_targets_with_timestamps_count_from_the_first(tmp_path, content):
    (tmp_path / "signal.csv").write_text(content)
    path = write_scenario(tmp_path, duration_s=8, desk={"targets_file": "signal.csv"})
    assert list_targets(path) == [(0, -1.5), (4, 2)]


def test_targets_file_may_mix_absolute_and_relative_targets(tmp_path):
    (tmp_path / "signal.csv").write_text("At s,Net export MW,export_change_mw\n0,0,\n4,,-2\n")
    path = write_scenario(tmp_path, duration_s=8, desk={"targets_file": "signal.csv"})
    targets = load_scenario(path).list_dispatch_targets()
    assert [(target.power_mw, target.is_absolute) for target in targets] == [(0, True), (-2, False)]


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("at_s,mw\n0,1", "lacks the column export_change_mw or net_export_mw"),
        ("at_s,net_export_mw\n0,", "at_s = 0 needs exactly one"),
        ("at_s,net_export_mw,export_change_mw\n4,1,1", "at_s = 4 needs exactly one"),
    ],
)
def test_target_needs_exactly_one_power(tmp_path, content, message):
    (tmp_path / "signal.csv").write_text(content)
    with pytest.raises(InputError, match=f"signal.csv.*{message}"):
        load_scenario(write_scenario(tmp_path, desk={"targets_file": "signal.csv"}))


@pytest.mark.parametrize(
    ("rows", "message"), [("", "no targets"), ("4,1\n0,1", "increasing"), ("0,nan", "finite")]
)
def test_invalid_targets_file_is_refused(tmp_path, rows, message):
    (tmp_path / "signal.csv").write_text(f"at_s,export_change_mw\n{rows}")
    with pytest.raises(InputError, match=f"signal.csv.*{message}"):
        load_scenario(write_scenario(tmp_path, desk={"targets_file": "signal.csv"}))


@pytest.mark.parametrize("content", ["", "\ufeff\r\n", "# duration_s = 8\n"])
def test_empty_scenario_file_is_refused(tmp_path, content):
    (tmp_path / "empty.toml").write_text(content)
    with pytest.raises(InputError, match=r"empty\.toml is empty"):
        load_scenario(tmp_path / "empty.toml")


def test_start_time_is_converted_to_seconds(tmp_path):
    assert load_scenario(write_scenario(tmp_path, start_time="6:30:15")).start_time_s == 23_415


@pytest.mark.parametrize(
    ("selector", "expected"),
    [
        (1, [1]),
        ([2, 0, 2], [0, 2]),
        ("all", [0, 1, 2]),
        ("dispatcher_head", [0]),
        ("feeder_head", [1]),
        ("cell_head", [2]),
    ],
)
def test_node_selector(selector, expected):
    heads = [
        ("dispatcher", 0),
        ("feeder", 1),
        ("feeder", None),
        ("cell", 0),
        ("cell", 2),
        ("cell", 2),
    ]
    groups = [
        GroupStatus(id=0, role=role, head=head, epoch=1, replicas=[], state="", detail="")
        for role, head in heads
    ]
    status = Status(node=0, dispatcher_head=0, nodes=[], groups=groups)
    assert select_nodes(selector, status, 3, random.Random(0)) == expected
