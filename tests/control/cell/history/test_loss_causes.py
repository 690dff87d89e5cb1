"""The cause of lost solar energy names the limit whose removal would recover that energy."""

import polars as pl
from msgspec.structs import replace

from cellvpp.envelopes.planning import Planning
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.preparation import prepare_grid
from cellvpp.protocol.requests import DerateFeeder
from cellvpp.protocol.views import FeederView
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from checks.harness.history import VirtualHistory
from tests.known_issues import mark_known_issue

HOMES_PER_CELL = 50


def write_network(directory, cell_count, mv_ohm, cell_ohm, cap_kw=""):
    """Each home has 8 kW of solar power, and no rating binds."""
    buses = ["name,voltage_kv,source_voltage_pu", "source,11,1.0", "mv,11,"]
    branches = ["name,from_bus,to_bus,resistance_ohm,reactance_ohm,rating_kva"]
    branches.append(f"line,source,mv,{mv_ohm},{mv_ohm / 3},8000")
    homes = ["name,bus,solar_kw,export_limit_kw"]
    for cell in range(cell_count):
        buses.append(f"lv{cell},0.415,")
        branches.append(f"transformer{cell},mv,lv{cell},{cell_ohm},{cell_ohm / 3},2000")
        homes += [f"home-{cell}-{index},lv{cell},8,{cap_kw}" for index in range(HOMES_PER_CELL)]
    for name, rows in (("buses", buses), ("branches", branches), ("homes", homes)):
        (directory / f"{name}.csv").write_text("\n".join(rows) + "\n")
    grid, planning = prepare_grid(GridSpec(network=str(directory)), Planning(), directory)
    return Scenario(grid=grid, planning=planning)


def record_losses(directory, scenario, rating_factor=1.0):
    """Return the feeder's row of a period at noon, of which about 20 s are observed."""
    cluster = VirtualCluster(replace(scenario, start_time="12:04:15"), physics_step_s=4)
    cluster.wait_until_ready()
    cluster.start_scenario()
    cluster.send_request(DerateFeeder(0, rating_factor), FeederView)
    cluster.run_for(15)
    history = VirtualHistory(cluster, directory / "history")
    cluster.run_for(70)
    return history.read_rows("feeders").filter(pl.col("start").dt.minute() == 0).row(named=True)


def compute_cell_loss_wh(row):
    """Return `cell_network_wh` of the export service report."""
    other_wh = sum(row[f"network_{cause}_wh"] for cause in ("budget", "voltage", "contract"))
    return row["curtailed_network_wh"] - other_wh


@mark_known_issue("a home's whole loss has one cause, which is the contract only at its cap")
def test_energy_above_the_contractual_cap_is_not_lost_to_the_network(tmp_path):
    """The limits are near 2.5 kW, so the cap of 3 kW would cause most of the loss by itself."""
    scenario = write_network(tmp_path, 1, mv_ohm=0.01, cell_ohm=0.068, cap_kw=3)
    row = record_losses(tmp_path, scenario)

    assert row["network_contract_wh"] > 0.5 * row["curtailed_network_wh"]


@mark_known_issue("a budget counts as binding only if the leases use 99% of it")
def test_energy_lost_to_a_derate_is_not_lost_to_the_cells(tmp_path):
    scenario = Scenario(grid=GridSpec(homes=600, cells=3, feeders=1))
    reference = record_losses(tmp_path / "reference", scenario)
    derated = record_losses(tmp_path / "derated", scenario, rating_factor=0.4)

    added_wh = derated["curtailed_network_wh"] - reference["curtailed_network_wh"]
    assert compute_cell_loss_wh(derated) - compute_cell_loss_wh(reference) <= 0.5 * added_wh


@mark_known_issue("a grant's voltage allowance counts as a limit of the cell")
def test_energy_lost_to_a_weak_mv_line_is_not_lost_to_the_cells(tmp_path):
    """The MV line causes 99% of the voltage rise."""
    row = record_losses(tmp_path, write_network(tmp_path, 4, mv_ohm=12, cell_ohm=0.0005))

    assert compute_cell_loss_wh(row) < 0.5 * row["curtailed_network_wh"]
