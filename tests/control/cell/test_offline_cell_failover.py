"""A failover of the cell head while one cell of its feeder is offline."""

import csv
from collections import Counter
from pathlib import Path

import pytest

from checks.harness.processes import run_cli

NETWORK = Path(__file__).parents[3] / "examples" / "network"
SCENARIO = f"""
seed = 3
start_time = "12:00"
duration_s = 80
grid = {{ network = "{NETWORK}" }}

[[events]]
at_s = 10
kind = "field_link"
offline = 1
cells = 1
"""
FAILOVER = """
[[events]]
at_s = 30
kind = "kill_node"
node = "cell_head"
duration_s = 10
"""


def simulate_online_export_kw(directory, events, offline_s=10):
    """Return the online cell's net export before 30 s, and its minimum from 40 s on."""
    scenario, output_directory = directory / "scenario.toml", directory / "run"
    scenario.write_text(SCENARIO.replace("at_s = 10", f"at_s = {offline_s}") + events)
    if run_cli("simulate", scenario, "--virtual-time", "--trace", "--output", output_directory):
        pytest.fail("the simulation failed")
    export_kw = Counter()  # by time
    for row in csv.DictReader((output_directory / "trace.csv").read_text().splitlines()):
        if "Mill" in row["connection_point"]:
            export_kw[float(row["time_s"])] += float(row["net_export_kw"])
    before_kw = export_kw[max(time_s for time_s in export_kw if time_s < 30)]
    return before_kw, min(power_kw for time_s, power_kw in export_kw.items() if time_s >= 40)


def test_offline_cell_leaves_the_export_of_its_neighbour(tmp_path):
    before_kw, after_kw = simulate_online_export_kw(tmp_path, "")
    assert after_kw > 0.8 * before_kw > 0


def test_failover_beside_an_offline_cell_leaves_the_export_of_its_neighbour(tmp_path):
    before_kw, after_kw = simulate_online_export_kw(tmp_path, FAILOVER)
    assert after_kw > 0.8 * before_kw > 0


@pytest.mark.parametrize("offline_s", [13, 20])
def test_failover_leaves_the_export_beside_a_cell_that_has_lost_room(tmp_path, offline_s):
    before_kw, after_kw = simulate_online_export_kw(tmp_path, FAILOVER, offline_s)
    assert after_kw > 0.8 * before_kw > 0
