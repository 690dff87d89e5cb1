import csv
import json
import math
import shutil
import signal
import subprocess
from collections import Counter

import psutil
import pytest

from cellvpp.audit.field import FieldAudit
from cellvpp.cli.simulate import Flaw
from cellvpp.simulator.flaws import FLAWS
from checks.harness.processes import run_cli
from tests.live_cluster import (
    SMALL_GRID,
    create_command,
    get_clean_exit_code,
    run_command,
    write_scenario,
)

TARGETS_MW = [-100, -0.8, 100, 0.2]
EVENT = '[[events]]\nat_s = 1\nkind = "{}"\n{}'


@pytest.fixture(scope="module")
def completed_run(tmp_path_factory):
    """Infeasible targets, while the dispatcher's head loses its disk during a dispatch."""
    directory = tmp_path_factory.mktemp("simulate")
    targets = [{"at_s": 4 * index, "export_change_mw": mw} for index, mw in enumerate(TARGETS_MW)]
    kill = {"kind": "kill_node", "node": "dispatcher_head", "disk": "empty"}
    events = [
        {"at_s": 0, "kind": "clock_skew", "node": "all", "offset_s": -1e9},
        {"at_s": 4.003, "duration_s": 1, "discard_unsynced": True, **kill},
    ]
    path = write_scenario(directory, duration_s=16, desk={"targets": targets}, events=events)
    result = run_command("simulate", path, "--trace", "--output", directory / "output")
    assert result.returncode == get_clean_exit_code(result.stdout), result.stdout + result.stderr
    return path, directory / "output", result.stdout


def test_run_tracks_targets_through_a_failover_and_can_be_audited_again(completed_run, tmp_path):
    scenario, output, printed = completed_run
    summary = json.loads((output / "summary.json").read_text())
    rows = [json.loads(line) for line in (output / "dispatches.jsonl").read_text().splitlines()]
    assert (summary["home_count"], summary["dispatch_count"]) == (SMALL_GRID["homes"], 4)
    assert set(summary["violations"].values()) == {0}
    assert [row["off_target_reasons"] for row in rows] == [["tracking_error"], []] * 2
    assert [row["feasible_target_met"] for row in rows] == [True] * 4
    assert (summary["infeasible_count"], summary["unforced_lapse_count"]) == (2, 0)
    for row in rows[1::2]:
        assert row["delivered_mw"] == pytest.approx(row["true_mw"], rel=0.02)
    for row in rows[::2]:  # an infeasible target takes the capacity that appears after its report
        mean_fraction = min(row["true_mean_mw"] / row["true_mw"], 1)
        assert 0.98 * max(mean_fraction, 0.92) <= row["delivered_mw"] / row["true_mw"] <= 1.02
        assert row["expected_range_mw"][0] <= row["true_mw"] <= row["expected_range_mw"][1]
    assert [row["shortfall_by_cause_mw"]["capacity"] > 50 for row in rows] == [True, False] * 2
    assert all(row["issued_at"] < "2020" for row in rows)
    cells = list(csv.DictReader((output / "cells.csv").read_text().splitlines()))
    assert [int(cell["cell"]) for cell in cells] == list(range(SMALL_GRID["cells"]))
    for text in ("Console: http://127.0.0.1", "kill_node", str(output / "report.html"), "Next:"):
        assert text in printed

    assert run_cli("audit", "town", output, "--output", tmp_path / "again") == 2
    exit_code = run_cli("audit", scenario, output, "--output", tmp_path / "again")
    assert exit_code == get_clean_exit_code(printed)
    assert json.loads((tmp_path / "again/summary.json").read_text())["failures"] == []
    for name in ("dispatches.jsonl", "cells.csv"):
        assert (tmp_path / "again" / name).read_bytes() == (output / name).read_bytes()
    assert json.loads((tmp_path / "again/summary.json").read_text())["events"] == summary["events"]

    for index, pattern in enumerate(["gateway-*.records", "*.wal"]):
        copy = shutil.copytree(
            output, tmp_path / f"copy-{index}", ignore=shutil.ignore_patterns(pattern)
        )
        assert run_cli("audit", scenario, copy, "--output", tmp_path / f"audit-{index}") == 1
        assert json.loads((tmp_path / f"audit-{index}/summary.json").read_text())["failures"]


def test_live_trace_has_every_home_at_each_step(completed_run):
    rows = csv.DictReader((completed_run[1] / "trace.csv").read_text().splitlines())
    row_counts = Counter(float(row["time_s"]) for row in rows)
    assert set(row_counts.values()) == {SMALL_GRID["homes"]}
    assert {math.ceil(time_s / 4) for time_s in row_counts} == {1, 2, 3, 4}


def test_summary_explains_lapsed_targets_and_excused_voltages(tmp_path, capsys):
    desk = {"interval_s": 15, "targets": [{"at_s": 0, "export_change_mw": 100}]}
    step = {"at_s": 1, "kind": "source_voltage", "feeders": 3, "step_pu": 0.03}
    timing = {"target_validity_s": 12}
    path = write_scenario(tmp_path, duration_s=15, desk=desk, timing=timing, events=[step])
    assert run_cli("simulate", path, "--virtual-time", "--output", tmp_path / "output") == 0
    printed = capsys.readouterr().out
    for text in ("target lapses", "ms  capacity 9", "tracking_error 1", "excursion: at 1."):
        assert text in printed
    assert "stale" not in printed
    assert "promises held" not in printed


def test_target_holds_through_a_long_interval_and_a_later_event_is_not_listed(tmp_path):
    desk = {"interval_s": 15, "targets": [{"at_s": 0, "export_change_mw": -0.8}]}
    kill = {"at_s": 20, "kind": "kill_node", "node": 0}
    path = write_scenario(tmp_path, duration_s=15, desk=desk, events=[kill])
    assert run_cli("simulate", path, "--virtual-time", "--output", tmp_path / "output") == 0
    summary = json.loads((tmp_path / "output/summary.json").read_text())
    assert (summary["on_target_count"], summary["events"]) == (1, [])


@pytest.mark.parametrize(
    ("change", "cause", "options"),
    [
        ({"at_s": 0, "network": "."}, "buses.csv", ["--virtual-time"]),
        ({"at_s": 0, "network": "."}, "buses.csv", []),
        ({"at_s": 19.9, "added_homes": 1}, "the run ended before", ["--virtual-time"]),
    ],
)
def test_run_whose_model_change_does_not_play_fails(tmp_path, change, cause, options):
    path = write_scenario(tmp_path, duration_s=20, events=[{"kind": "apply_model", **change}])

    result = run_command("simulate", path, *options, "--output", tmp_path / "output")

    assert result.returncode == 1
    failure, *_ = json.loads((tmp_path / "output/summary.json").read_text())["failures"]
    assert "did not play" in failure
    assert cause in failure


def test_interrupt_leaves_no_process(tmp_path):
    command = create_command("simulate", write_scenario(tmp_path), "--output", tmp_path / "output")
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as launcher:
        next(line for line in launcher.stdout if "delivered" in line)
        children = psutil.Process(launcher.pid).children(recursive=True)
        launcher.send_signal(signal.SIGINT)
        assert launcher.wait() == 130
    assert len(children) >= 4
    assert not any(child.is_running() for child in children)


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        ("sede = 1", "sede"),
        ("seed =", "line 1"),
        ("duration_s = 0", "duration_s"),
        ('start_time = "25:00"', "start_time"),
        ("sampled_feeders = [9]", "sampled_feeders"),
        ("[desk]\ntargets = [{ at_s = 0, export_change_mw = nan }]", "export_change_mw"),
        ('[desk]\ntargets_file = "absent.csv"', "absent.csv"),
        ("[grid]\nhomes = 10\nbatteries = 11", "batteries"),
        ("[grid]\nhomes = 1_000_000_000", "memory"),
        ("[cluster]\nnodes = 3\nreplicas = 5", "replicas = 5"),
        ("[cluster]\nreplicas = 4", "replicas"),
        (EVENT.format("flood", ""), "flood"),
        (EVENT.format("kill_node", "node = 3"), "node = 3"),
        (EVENT.format("cut_cells", "cells = 151"), "only 150"),
        (EVENT.format("apply_model", "planning = { voltage_max = 1.06 }"), "voltage_max"),
        (EVENT.format("apply_model", "timing = { margins = { setle_s = 1 } }"), "setle_s"),
        (EVENT.format("apply_model", 'network = "absent.dss"'), "absent.dss does not exist"),
    ],
)
def test_bad_scenario_gets_one_error_and_changes_nothing(tmp_path, capsys, content, cause):
    path = tmp_path / "bad.toml"
    path.write_text(content + "\n")
    assert run_cli("simulate", path, "--output", tmp_path / "output") == 2
    (message,) = capsys.readouterr().err.splitlines()
    assert cause in message
    assert list(tmp_path.iterdir()) == [path]


def test_existing_output_is_not_overwritten(tmp_path, capsys):
    (tmp_path / "summary.json").write_text("earlier")
    assert run_cli("simulate", "town", "--output", tmp_path) == 2
    assert "not an empty directory" in capsys.readouterr().err
    assert [path.read_text() for path in tmp_path.iterdir()] == ["earlier"]


def test_unknown_scenario_lists_the_bundled_ones(capsys):
    assert run_cli("simulate", "village") == 2
    assert "ruvela, town" in capsys.readouterr().err


def test_flaw_option_lists_every_flaw():
    assert set(Flaw) == set(FLAWS)


def test_run_that_skips_half_of_its_physics_steps_exits_with_1(tmp_path, monkeypatch, capsys):
    record_summary = FieldAudit.record_summary
    monkeypatch.setattr(
        FieldAudit,
        "record_summary",
        lambda audit, get_bus_name, _: record_summary(audit, get_bus_name, 16),
    )
    path = write_scenario(tmp_path, duration_s=8)

    for limit, expected in ((None, 1), (0.1, 1), (1, 0)):
        options = ["--max-skipped-fraction", limit] if limit else []
        options += ["--virtual-time", "--output", tmp_path / f"output-{limit}"]
        assert run_cli("simulate", path, *options) == expected
        assert "this run does not show safety" in capsys.readouterr().out
