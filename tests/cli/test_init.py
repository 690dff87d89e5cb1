import shutil
from pathlib import Path

import pytest

from cellvpp.cli.host_options import load_field_plan
from cellvpp.deployment.cluster_directory import ClusterDirectory
from checks.harness.processes import run_cli


def run_init(directory, settings_text, *arguments, field="fleets = 1"):
    hosts_path, settings_path = directory / "hosts.toml", directory / "settings.toml"
    hosts_path.write_text(f'hosts = [{{ name = "a", address = "127.0.0.1", nodes = 3, {field} }}]')
    settings_path.write_text(settings_text)
    return run_cli(
        "init", hosts_path, "--settings", settings_path, "--output", directory / "out", *arguments
    )


def test_settings_file_gives_the_network_and_the_timing(tmp_path):
    shutil.copytree(Path(__file__).parents[2] / "examples" / "network", tmp_path / "tables")
    assert run_init(tmp_path, 'grid.network = "tables"\ntiming.grant_lease_s = 25') == 0
    index = ClusterDirectory(tmp_path / "out").load_index()
    assert (len(index.ids.homes), index.timing.grant_lease_s) == (30, 25)


@pytest.mark.parametrize(("line", "expected_s"), [("", 15), ("timing.margins.settle_s = 1", 1)])
def test_real_gateways_get_a_real_settle_time_unless_it_is_stated(tmp_path, line, expected_s):
    settings_text = "grid = { homes = 20, cells = 1, feeders = 1 }\n" + line
    gateways = "gateways = [{ first_cell = 0, cell_count = 1 }]"
    assert run_init(tmp_path, settings_text, field=gateways) == 0
    assert ClusterDirectory(tmp_path / "out").load_index().timing.margins.settle_s == expected_s


@pytest.mark.parametrize(
    ("arguments", "message"),
    [((), "needs a [grid] table"), (("--scenario", "town"), "exactly one")],
)
def test_missing_or_ambiguous_grid_is_refused(tmp_path, capsys, arguments, message):
    assert run_init(tmp_path, "", *arguments) == 2
    assert message in capsys.readouterr().err and not (tmp_path / "out").exists()


def test_fleets_play_the_field_of_the_scenario_without_its_events(tmp_path):
    hosts_path = tmp_path / "hosts.toml"
    hosts_path.write_text('hosts = [{ name = "a", address = "127.0.0.1", nodes = 3, fleets = 1 }]')
    assert run_cli("init", hosts_path, "--scenario", "heat-wave", "--output", tmp_path / "out") == 0
    plan = load_field_plan(ClusterDirectory(tmp_path / "out/hosts/a"), None, None)
    assert (plan.field.model, plan.start_time_s, plan.seed) == ("realistic", 19 * 3600, 19)
    assert (plan.events, plan.duration_s) == ([], None)


@pytest.mark.parametrize("home_cores", [1e-6, 1e-2])
def test_too_few_nodes_get_a_warning(tmp_path, monkeypatch, capsys, home_cores):
    monkeypatch.setattr("cellvpp.deployment.node_counts._BALANCED_HOME_CORES", home_cores)
    assert run_init(tmp_path, "grid = { homes = 200, cells = 2, feeders = 1 }") == 0
    assert ("use 4 nodes" in capsys.readouterr().err) == (home_cores == 1e-2)
