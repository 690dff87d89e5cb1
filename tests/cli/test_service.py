"""What customers got, in a run's summary, terminal output and report."""

import json

import pytest

from checks.harness.processes import run_cli

# Vehicles depart at this hour, and a surge asks for more than the network can carry.
MORNING_SURGE = """
start_time = "07:15"
duration_s = 300
grid = { homes = 600, ev_chargers = 600 }
events = [{ at_s = 0, kind = "ev_surge", ev_chargers = 400, ramp_s = 1 }]
"""


def simulate(directory, content, *options):
    (path := directory / "scenario.toml").write_text(content)
    assert run_cli("simulate", path, "--virtual-time", "--output", directory / "run", *options) == 0
    return json.loads((directory / "run/summary.json").read_text())


def test_verdict_is_followed_by_the_withheld_energy(tmp_path, capsys):
    summary = simulate(tmp_path, MORNING_SURGE)
    withheld_fraction = summary["ev_withheld_mwh"] / summary["ev_requested_mwh"]
    assert 0.1 < withheld_fraction < 1
    net_mwh = summary["ev_requested_mwh"] - summary["ev_delivered_mwh"]
    assert summary["ev_withheld_mwh"] == pytest.approx(net_mwh, rel=0.01)
    assert summary["ev_departure_count"] > 0
    expected = (
        f"of solar energy curtailed; {withheld_fraction:.1%} of requested EV energy not delivered; "
        f"0 of {summary['ev_departure_count']} vehicles left undercharged."
    )
    assert expected in capsys.readouterr().out
    assert expected in (tmp_path / "run/report.html").read_text()


def test_baselines_enclose_the_run_on_the_same_homes(tmp_path, capsys):
    content = """
        duration_s = 60
        grid = { homes = 2000, feeders = 2, phases = 3 }
        events = [{ at_s = 30, kind = "ev_surge", ev_chargers = 50 }]
    """
    summary = simulate(tmp_path, content, "--baselines")
    uncontrolled, fixed = summary["baselines"]["uncontrolled"], summary["baselines"]["fixed"]
    assert uncontrolled["curtailed_mwh"] == 0
    assert 0.3 < fixed["curtailed_mwh"] / summary["solar_available_mwh"] < 0.7
    assert uncontrolled["voltage_pu"]["max"] > 1.1 > summary["voltage_pu"]["max"]
    assert uncontrolled["excursions"]["longest_s"] > 55
    assert uncontrolled["excursions"]["cell_seconds"] > fixed["excursions"]["cell_seconds"]
    requested_mwh = pytest.approx(summary["ev_requested_mwh"], rel=0.02)
    assert (uncontrolled["ev_delivered_mwh"], fixed["ev_requested_mwh"]) == (requested_mwh,) * 2
    assert "Fixed 1.5 kW" in capsys.readouterr().out
    assert "Fixed 1.5 kW" in (tmp_path / "run/report.html").read_text()


def test_baseline_energises_inverters_whose_default_is_de_energised(tmp_path):
    content = """
        duration_s = 8
        grid = { homes = 300, phases = 3 }
        planning = { load_kw = 6 }
        field = { volt_var = true }
    """

    summary = simulate(tmp_path, content, "--baselines")

    assert summary["baselines"]["fixed"]["curtailed_mwh"] < 0.7 * summary["solar_available_mwh"]
