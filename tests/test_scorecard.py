"""The scorecard reads the simulator's internals, so a change to them must not break it unseen."""

import json
import subprocess
import sys
from pathlib import Path

import pytest


def test_probe_agrees_with_the_audit_and_a_missed_goal_sets_the_exit_code(tmp_path):
    arguments = "wrong-records", "--homes", "600", "--jobs", "1", "--output", tmp_path / "output"
    command = [sys.executable, "-m", "benchmarks.scorecard", *arguments]
    result = subprocess.run(command, cwd=Path(__file__).parents[1], capture_output=True, text=True)
    assert "energy withheld" in result.stdout, result.stdout + result.stderr
    assert result.returncode == ("MISSED" in result.stdout)
    probe, summary = (
        json.loads((tmp_path / f"output/envelopes/wrong-records/wrong/{name}.json").read_text())
        for name in ("probe", "summary")
    )
    curtailed_wh = sum(probe["solar_available_wh"]) - sum(probe["solar_wh"])
    assert curtailed_wh / 1e6 == pytest.approx(summary["curtailed_mwh"], rel=0.02)
    assert curtailed_wh > 0


def test_fixed_limit_in_the_probe_agrees_with_the_baseline_of_a_simulation(tmp_path):
    (scenario := tmp_path / "scenario.toml").write_text("duration_s = 40\ngrid = { homes = 200 }")
    commands = (
        ["benchmarks.scorecard.probe", scenario, tmp_path / "a", "--fixed-limit", "--from-s", "10"],
        [
            "cellvpp",
            "simulate",
            scenario,
            "--virtual-time",
            "--baselines",
            "--output",
            tmp_path / "b",
        ],
    )
    for arguments in commands:
        subprocess.run(
            [sys.executable, "-m", *arguments], cwd=Path(__file__).parents[1], check=True
        )
    settled = json.loads((tmp_path / "a/probe.json").read_text())["fixed_limit"]
    baseline = json.loads((tmp_path / "b/summary.json").read_text())["baselines"]["fixed"]
    cold_wh, settled_wh = (
        sum(window["solar_available_wh"]) - sum(window["solar_wh"])
        for window in (settled["cold_start"], settled)
    )
    assert (cold_wh + settled_wh) / 1e6 == pytest.approx(baseline["curtailed_mwh"], rel=0.03)
    assert settled_wh == pytest.approx(3 * cold_wh, rel=0.1)
    assert cold_wh > 0
