import json

import numpy as np
import pytest

from checks.harness.processes import run_cli
from tests.live_cluster import SMALL_GRID, write_scenario


def test_trace_has_the_true_state_of_every_home_and_step_and_changes_no_result(tmp_path):
    desk = {"targets": [{"at_s": 4, "export_change_mw": -3}]}
    scenario = write_scenario(tmp_path, duration_s=8, desk=desk)
    for name, options in {"traced": ["--trace"], "plain": []}.items():
        arguments = ("--virtual-time", "--output", tmp_path / name, *options)
        assert run_cli("simulate", scenario, *arguments) == 0

    rows = np.genfromtxt(tmp_path / "traced/trace.csv", None, delimiter=",", names=True)
    steps = rows.reshape(16, SMALL_GRID["homes"])
    assert (np.arange(1, 17) / 2 == steps["time_s"].T).all()
    assert (steps["connection_point"] == [f"home-{home}" for home in range(3000)]).all()
    limits_kw = steps["export_limit_kw"]  # a home settles inside a lower one within two steps
    unsettled_kw = np.maximum.reduce([limits_kw[2:], limits_kw[1:-1], limits_kw[:-2]])
    assert (steps["net_export_kw"][2:] - unsettled_kw).max() == 0
    assert np.allclose(rows["net_export_kvar"], -0.3287 * rows["load_kw"], atol=1e-3)
    dispatches = (tmp_path / "traced/dispatches.jsonl").read_text()
    true_mw = [json.loads(line)["true_net_export_mw"] for line in dispatches.splitlines()]
    assert steps["net_export_kw"][[7, 15]].sum(axis=1) / 1000 == pytest.approx(true_mw, abs=1e-3)
    summary = json.loads((tmp_path / "traced/summary.json").read_text())
    assert rows["voltage_pu"].max() == pytest.approx(summary["voltage_pu"]["max"], abs=1e-4)
    assert dispatches == (tmp_path / "plain/dispatches.jsonl").read_text()
    assert not (tmp_path / "plain/trace.csv").exists()


def test_true_change_is_the_difference_from_the_trace_of_an_undispatched_run(tmp_path):
    net_export_kw = []
    for target_mw in 0, -3:
        desk = {"targets": [{"at_s": 4, "export_change_mw": target_mw}]}
        scenario, output = (
            write_scenario(tmp_path, duration_s=8, desk=desk),
            tmp_path / f"{target_mw}",
        )
        assert run_cli("simulate", scenario, "--virtual-time", "--trace", "--output", output) == 0
        rows = np.genfromtxt(output / "trace.csv", None, delimiter=",", names=True)
        net_export_kw.append(rows["net_export_kw"][rows["time_s"] == 8].sum())

    true_mw = json.loads((output / "dispatches.jsonl").read_text().splitlines()[-1])["true_mw"]
    assert (net_export_kw[1] - net_export_kw[0]) / 1000 == pytest.approx(true_mw, rel=0.01)


@pytest.mark.parametrize("options", [[], ["--virtual-time"]])
def test_trace_beyond_the_row_limit_is_refused_before_the_run(tmp_path, capsys, options):
    scenario = write_scenario(tmp_path, duration_s=3600)

    assert run_cli("simulate", scenario, "--trace", "--output", tmp_path / "output", *options) == 2
    assert "21,600,000 rows" in capsys.readouterr().err
    assert not (tmp_path / "output").exists()
