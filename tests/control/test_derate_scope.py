"""A derate reaches the line or cell that limits an imported feeder."""

import numpy as np
import pandapower as pp
import pytest

from cellvpp.audit.derates import compute_derate_ratings_va
from cellvpp.audit.records import HeldEnvelopes
from cellvpp.audit.run import audit_run
from cellvpp.envelopes.planning import Planning
from cellvpp.grid import substations
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.grid.substations import find_exit_branches
from cellvpp.model.build.preparation import prepare_grid
from cellvpp.numerics.arrays import EXPORT
from cellvpp.simulator.field_events import DerateFeeders
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun

ZONE = "zone,grid,bar,2,3,10000"
BREAKER = "breaker,grid,bar,0,0,12000"
LINE = "line,bar,end,1,1,100"
CELL = "t,end,cell,0.01,0.01,500"
FACTOR = 0.5


def prepare_network(directory, source_kv, branches, home_counts=(("cell", 10),)):
    """Each home has 10 kW of solar. The bus `bar` has a load, so its breaker stays a branch."""
    buses = [f"grid,{source_kv},1,"]
    for name in (branch.split(",")[2] for branch in branches):
        voltage_kv = 0.41 if name.startswith("cell") else 6.6 if name == "low" else 11
        buses.append(f"{name},{voltage_kv},,{int(name == 'bar')}")
    homes = [f"{bus}-{index},{bus},10" for bus, count in home_counts for index in range(count)]
    for name, rows in {
        "buses": ["name,voltage_kv,source_voltage_pu,load_kw", *buses],
        "branches": ["name,from_bus,to_bus,resistance_ohm,reactance_ohm,rating_kva", *branches],
        "homes": ["name,bus,solar_kw", *homes],
    }.items():
        (directory / f"{name}.csv").write_text("\n".join(rows))
    return prepare_grid(GridSpec(network=str(directory)), Planning(), directory)[0]


def run_derate(grid):
    """Return the run's records, and the total of the homes' export limits in kW over time."""
    derate = DerateFeeders(at_s=4, feeders=1, factor=FACTOR)
    scenario = Scenario(grid=grid, duration_s=90, events=(derate,))
    records = VirtualRun(VirtualCluster(scenario)).play_to_end()
    held = (each for _, each in records.field if isinstance(each, HeldEnvelopes))
    return records, [each.held_w[EXPORT, 0] / 1000 for each in held]


def list_scaled_branches(grid):
    """Return the names of the MV branches and cells that the first feeder's derate scales."""
    exits = find_exit_branches(grid)
    buses, cells = exits.buses[exits.bus_feeders == 0], exits.cells[exits.cell_feeders == 0]
    return sorted(map(bytes.decode, [*grid.names.mv_branches[buses], *grid.names.cells[cells]]))


@pytest.mark.parametrize(
    ("source_kv", "branches"),
    [
        (66, [ZONE, LINE, CELL]),
        (66, [ZONE, "t,bar,cell,0.01,0.01,100"]),
        (11, [BREAKER, LINE, CELL]),
        (11, ["breaker,grid,bar,0.001,0.001,7600", LINE, CELL]),
        (11, ["breaker,grid,bar,0,0,100", "line,bar,end,1,1,4000", CELL]),
    ],
    ids=["only feeder", "cell on a busbar", "breaker", "switch with impedance", "small breaker"],
)
def test_derate_binds_behind_a_substation_or_a_breaker(tmp_path, source_kv, branches):
    records, held_kw = run_derate(prepare_network(tmp_path, source_kv, branches))

    assert 25 < held_kw[-1] <= FACTOR * 100 < max(held_kw)
    assert audit_run(records).findings == []


def test_derate_of_cells_on_a_busbar_leaves_the_lines_of_other_feeders(tmp_path):
    branches = [ZONE, "t0,bar,cell,0.01,0.01,100"]
    for name in ("1", "2"):
        branches += [f"f{name},bar,end{name},1,1,200", f"t{name},end{name},cell{name},0.01,0.01,90"]
    home_counts = (("cell", 5), ("cell1", 5), ("cell2", 5))

    grid = open_grid(prepare_network(tmp_path, 66, branches, home_counts)).grid

    assert list_scaled_branches(grid) == ["t0", "zone"]
    phase_count = grid.mv.resistance_pu.shape[1]
    cell_va = 100_000 * np.sqrt(3) * 230 / 410  # the rated current, at the nominal 230 V
    assert compute_derate_ratings_va(grid) * phase_count == pytest.approx([cell_va, 2e5, 2e5])


def test_derate_stops_at_a_line_that_supplies_a_cell_before_a_transformer(tmp_path):
    branches = ["line,grid,end,1,1,400", CELL, "step,end,low,1,1,300", "t2,low,cell2,0.01,0.01,90"]

    grid = open_grid(prepare_network(tmp_path, 11, branches, (("cell", 5), ("cell2", 5)))).grid

    assert list_scaled_branches(grid) == ["line"]


def test_derate_scales_the_line_behind_a_pandapower_breaker(tmp_path):
    net = pp.create_empty_network()
    source, start, end, cell = (pp.create_bus(net, vn_kv) for vn_kv in (20, 20, 20, 0.4))
    pp.create_ext_grid(net, source)
    pp.create_switch(net, source, start, "b", in_ka=2)
    pp.create_line_from_parameters(net, start, end, 1, 1, 1, 0, max_i_ka=0.01)
    pp.create_transformer(net, end, cell, "0.63 MVA 20/0.4 kV")
    pp.create_load(net, cell, 0.002)
    pp.to_json(net, str(path := tmp_path / "net.json"))

    grid = open_grid(prepare_grid(GridSpec(network=str(path)), Planning(), tmp_path)[0]).grid

    rating_va = compute_derate_ratings_va(grid) * grid.mv.resistance_pu.shape[1]
    assert rating_va == pytest.approx([np.sqrt(3) * 20_000 * 10], rel=1e-3)


def test_derate_scales_each_cable_behind_an_unrated_transformer(tmp_path):
    branches = ["line,grid,end,1,1,", "t,end,cell,0.004,0.004,"]
    branches += [f"{name},cell,cell-{name},0.004,0.004,100" for name in "ab"]

    records, held_kw = run_derate(
        prepare_network(tmp_path, 11, branches, (("cell-a", 18), ("cell-b", 1)))
    )

    assert held_kw[-1] <= FACTOR * 100 + 10  # the home on cable b has 10 kW
    assert held_kw[-1] > 40 and audit_run(records).findings == []


def test_audit_fails_a_derate_that_stops_at_a_breaker(tmp_path, monkeypatch):
    monkeypatch.setattr(substations, "_MAX_SWITCH_DROP_PU", 0)

    records, _ = run_derate(prepare_network(tmp_path, 11, [BREAKER, LINE, CELL]))

    assert {finding.counter for finding in audit_run(records).findings} == {"headroom"}
