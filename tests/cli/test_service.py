"""What customers got, in a run's summary, terminal output and report."""

import json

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
    withheld_fraction = 1 - summary["ev_delivered_mwh"] / summary["ev_requested_mwh"]
    assert 0.1 < withheld_fraction < 1
    assert summary["ev_departure_count"] > 0
    expected = (
        f"of solar energy curtailed; {withheld_fraction:.1%} of requested EV energy not delivered; "
        f"0 of {summary['ev_departure_count']} vehicles left undercharged."
    )
    assert expected in capsys.readouterr().out
    assert expected in (tmp_path / "run/report.html").read_text()
