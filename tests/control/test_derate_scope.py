"""A derate reaches the line or cell that limits an imported feeder."""

import random

import numpy as np
import pandapower as pp
import pytest

from cellvpp.audit.derates import compute_derate_ratings_va
from cellvpp.audit.records import HeldEnvelopes
from cellvpp.audit.run import audit_run
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.grid import substations
from cellvpp.grid.model import UNRATED_VA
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
BARE_BREAKER = "breaker,grid,start,0,0,12000"  # the import can move its rating to the next branch
LINE = "line,bar,end,1,1,100"
CELL = "t,end,cell,0.01,0.01,500"
FACTOR = 0.5
LV_RATIO = np.sqrt(3) * 230 / 410  # a rated current at the nominal 230 V, over that at 410 V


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


def run_derate(grid, factor=FACTOR):
    """Return the run's records, and the total of the homes' export limits in kW over time."""
    derate = DerateFeeders(at_s=4, feeders=1, factor=factor)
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
        (11, [BARE_BREAKER, "exit,start,pole,0.1,0.1,", "line,pole,end,1,1,100", CELL]),
        (11, [BARE_BREAKER, "exit,start,end,0.1,0.1,", "t,end,cell,0.01,0.01,100"]),
        (11, [BARE_BREAKER, "t,start,cell-0,0.01,0.01,", "cable,cell-0,cell,0.004,0.004,100"]),
    ],
    ids=[
        "only feeder",
        "cell on a busbar",
        "breaker",
        "switch with impedance",
        "small breaker",
        "unrated line, then a line",
        "unrated line, then a transformer",
        "unrated transformer, then a cable",
    ],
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
    expected_va = np.array([100_000, 90_000, 90_000]) * LV_RATIO
    assert compute_derate_ratings_va(grid) * phase_count == pytest.approx(expected_va)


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


def test_defaults_above_one_derated_rating_leave_less_for_the_other_paths(tmp_path):
    branches = ["line,grid,end,0.1,0.1,4000", "a,end,pole-a,1,1,2000", "b,end,pole-b,1,1,200"]
    branches += [f"t{name},pole-{name},cell-{name},0.002,0.002,2500" for name in "ab"]
    grid = prepare_network(tmp_path, 11, branches, (("cell-a", 20), ("cell-b", 20)))

    records, held_kw = run_derate(grid, factor=0.05)

    assert 80 < held_kw[-1] <= 0.05 * 2200 and audit_run(records).findings == []


def draw_layout(rng, source_kv):
    """Return the rows of a random radial network, its cells, and its minimum cut in kVA."""
    rows, cells = [], []

    def add_branch(start, name, impedance_ohm, ratings_kva, ratio=1.0):
        rating_kva = rng.choice(ratings_kva)
        rows.append(f"to-{name},{start},{name},{impedance_ohm},{impedance_ohm},{rating_kva}")
        return ratio * (rating_kva or np.inf)

    def add_subtree(start, depth):
        name = f"bus{len(rows)}"
        if depth and rng.random() < depth / 5:
            cells.append(f"cell{len(rows) + 1}")
            cut_kva = add_branch(start, f"cell-{name}", 0.004, ["", 100, 500], LV_RATIO)
            return min(cut_kva, add_branch(f"cell-{name}", cells[-1], 0.004, [""]))
        cut_kva = add_branch(start, name, rng.choice([0, 0.001, 0.5]), ["", 150, 400, 12_000])
        return min(cut_kva, sum(add_subtree(name, depth + 1) for _ in range(rng.choice([1, 1, 2]))))

    if source_kv == 11:
        return rows, cells, add_subtree("grid", 0)
    cut_kva = add_branch("grid", "secondary", 0.2, ["", 300, 10_000])
    return rows, cells, min(cut_kva, add_subtree("secondary", 0))


def compute_derated_cuts_va(grid):
    """Return the most that each source's MV branches and ports carry, with every feeder derated."""
    tiers = Tiers(grid, Planning())
    rating_va = tiers.derate_feeders(np.full(grid.feeder_count, FACTOR, np.float32))
    forest = tiers.feeders.forest
    first_buses = forest.bus_start[:-1].repeat(np.diff(forest.bus_start))
    cut_va = np.where(np.isin(np.arange(len(rating_va)), tiers.port_buses), np.inf, 0)
    for bus in reversed(range(len(cut_va))):
        cut_va[bus] = min(cut_va[bus], rating_va[bus].max())
        if forest.parent[bus] >= 0:
            cut_va[first_buses[bus] + forest.parent[bus]] += cut_va[bus]
    return cut_va[forest.bus_start[:-1]]


@pytest.mark.parametrize("seed", range(40))
def test_derate_scales_the_minimum_cut_of_a_random_import(tmp_path, seed):
    source_kv = (11, 66)[seed % 2]
    rows, cells, cut_kva = draw_layout(random.Random(seed), source_kv)
    spec = prepare_network(tmp_path, source_kv, rows, [(cell, 2) for cell in cells])
    grid = open_grid(spec).grid

    (derated_va,) = compute_derated_cuts_va(grid)

    assert derated_va <= 1.0001 * FACTOR * compute_derate_ratings_va(grid).sum()
    if grid.feeder_count == 1:  # otherwise no feeder has the substation's transformer
        assert derated_va * grid.mv.resistance_pu.shape[1] <= 1000.1 * FACTOR * cut_kva


@pytest.mark.parametrize("seed", range(10))
def test_derate_scales_the_audited_rating_of_random_tables(seed):
    """Any bus may be a breaker or unrated, including a feeder's first."""
    rng = np.random.default_rng(seed)
    grid = open_grid(GridSpec(homes=800, cells=80, feeders=20, seed=seed)).build(range(20))
    is_line = (rng.random(len(grid.mv.parent)) < 0.6)[:, None, None]
    mv = grid.mv._replace(
        rating_va=rng.choice(np.float32([5e4, 1.5e5, 12e6, UNRATED_VA]), len(is_line)),
        resistance_pu=grid.mv.resistance_pu * is_line,
        reactance_pu=grid.mv.reactance_pu * is_line,
    )
    grid = grid._replace(mv=mv)

    ratios = compute_derated_cuts_va(grid) / (FACTOR * compute_derate_ratings_va(grid))

    assert 0.9 < ratios.min() <= ratios.max() <= 1.0001


def test_audit_fails_a_derate_that_stops_at_a_breaker(tmp_path, monkeypatch):
    monkeypatch.setattr(substations, "_MAX_SWITCH_DROP_PU", 0)
    monkeypatch.setattr(substations, "_sum_cuts_va", lambda parents, *_: np.inf + parents)

    records, _ = run_derate(prepare_network(tmp_path, 11, [BREAKER, LINE, CELL]))

    assert {finding.counter for finding in audit_run(records).findings} == {"headroom"}


def test_derate_scales_a_cable_that_carries_less_than_its_transformer(tmp_path):
    branches = ["line,grid,end,1,1,", "t,end,cell-0,0.004,0.004,500"]
    branches += ["cable,cell-0,cell,0.004,0.004,100"]

    _, held_kw = run_derate(prepare_network(tmp_path, 11, branches))

    assert held_kw[-1] <= FACTOR * 100


@pytest.mark.parametrize("line_kva", ["", 400], ids=["unrated line", "line below the transformer"])
def test_derate_scales_each_cable_of_the_minimum_cut_in_a_cell(tmp_path, line_kva):
    branches = [f"line,grid,end,1,1,{line_kva}", "t,end,cell,0.004,0.004,500"]
    branches += ["way,cell,cell-way,0.001,0.001,300", "a,cell-way,cell-a,0.002,0.002,100"]
    branches += ["b,cell,cell-b,0.004,0.004,100", "spare,cell,cell-spare,0.004,0.004,400"]

    records, held_kw = run_derate(
        prepare_network(tmp_path, 11, branches, (("cell-a", 18), ("cell-b", 1)))
    )

    assert 40 < held_kw[-1] <= FACTOR * 100 + 10 < max(held_kw)  # the home on cable b has 10 kW
    assert audit_run(records).findings == []


def test_audit_fails_a_derate_that_stops_at_an_oversized_transformer(tmp_path, monkeypatch):
    monkeypatch.setattr(substations, "_reduce_to_cuts", lambda lv: (lv, lv))
    branches = ["line,grid,end,1,1,", "t,end,cell-0,0.004,0.004,500"]
    branches += ["cable,cell-0,cell,0.004,0.004,100"]

    records, _ = run_derate(prepare_network(tmp_path, 11, branches))

    assert {finding.counter for finding in audit_run(records).findings} == {"headroom"}


def prepare_single_phase_cables(directory):
    """Each phase has a cable of 46 kVA with 40 kW of solar, behind 100 kVA of the transformer."""
    lines = [
        "New Circuit.example basekv=11 pu=1 bus1=grid MVAsc3=1000 MVAsc1=1000",
        "New Transformer.t buses=[grid bar] conns=[delta wye] kvs=[11 0.41] kvas=[300 300] xhl=2",
    ]
    for phase in (1, 2, 3):
        bus = f"end{phase}.{phase}"
        lines.append(
            f"New Line.cable{phase} phases=1 bus1=bar.{phase} bus2={bus} r1=0.2 x1=0.08 r0=0.4"
            " x0=0.16 c1=0 c0=0 length=0.03 units=km normamps=200 emergamps=200"
        )
        for index in range(4):
            terminal = f"{phase}-{index} phases=1 bus1={bus} kv=0.23"
            lines += [f"New Load.h{terminal} kw=1", f"New PVSystem.pv{terminal} kva=10 pmpp=10"]
    lines += ["Set voltagebases=[11 0.41]", "Calcvoltagebases"]
    (path := directory / "master.dss").write_text("\n".join(lines))
    return prepare_grid(GridSpec(network=str(path)), Planning(), directory)[0]


def test_derate_scales_single_phase_cables_that_each_carry_less_than_a_phase(tmp_path):
    records, held_kw = run_derate(prepare_single_phase_cables(tmp_path))

    assert 40 < held_kw[-1] <= FACTOR * 3 * 46 < max(held_kw)
    assert audit_run(records).findings == []


def test_audit_does_not_add_the_ratings_of_cables_on_different_phases(tmp_path):
    grid = open_grid(prepare_single_phase_cables(tmp_path)).grid

    assert compute_derate_ratings_va(grid) == pytest.approx([46_000], rel=1e-3)


def test_derate_scales_the_cables_behind_an_lv_switch(tmp_path):
    branches = ["line,grid,end,1,1,", "t,end,cell,0.004,0.004,", "switch,cell,cell-pillar,0,0,190"]
    branches += [f"{name},cell-pillar,cell-{name},0.004,0.004,100" for name in "ab"]
    home_counts = (("cell-a", 18), ("cell-b", 1), ("cell", 1))

    records, held_kw = run_derate(prepare_network(tmp_path, 11, branches, home_counts))

    assert 40 < held_kw[-1] <= FACTOR * 100 + 20 < max(held_kw)  # two homes are not on cable a
    assert audit_run(records).findings == []
