import numpy as np
import pytest
from power_grid_model import PowerGridModel, initialize_array

from cellvpp.audit.power_flow import MAXIMUM, MINIMUM, Injections, PowerFlow, split_into_slices
from cellvpp.grid.model import FIXED_GENERATION_W, FIXED_LOAD_VAR, FIXED_LOAD_W
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from tests.audit.three_phase import ZERO_SEQUENCE_RATIO, convert_to_three_phase

BASE_V = 1000.0
SOURCE_PU = np.float32([1.01])


def build_feeder(homes=1500, cells=8):
    return open_grid(GridSpec(homes=homes, cells=cells, feeders=1, seed=4)).build(range(1))


def solve_feeder(power_flow, active_w, reactive_var, fixed_shares=(0.0, 0.0)):
    injections = Injections(np.float32(active_w), np.float32(reactive_var), SOURCE_PU, fixed_shares)
    return power_flow.solve_feeders(injections, range(1))


def solve_reference(parents, positive_ohm, zero_ohm, load_nodes, active_w, reactive_var):
    """Return the voltages of nodes 1 and up. Node 0 is the source, and power is (loads, 3)."""
    node_count = len(parents) + 1
    attributes = {
        "node": (node_count, {"u_rated": BASE_V}),
        "source": (1, {"node": 0, "status": 1, "u_ref": SOURCE_PU[0], "sk": 1e20}),
        "line": (
            len(parents),
            {"from_node": parents, "to_node": np.arange(1, node_count)}
            | {"r1": positive_ohm.real, "x1": positive_ohm.imag, "c1": 0, "tan1": 0}
            | {"r0": zero_ohm.real, "x0": zero_ohm.imag, "c0": 0, "tan0": 0}
            | {"from_status": 1, "to_status": 1},
        ),
        "asym_gen": (
            len(load_nodes),
            {"node": load_nodes, "status": 1, "type": 0}
            | {"p_specified": active_w, "q_specified": reactive_var},
        ),
    }
    components = {}
    for index, (name, (count, values)) in enumerate(attributes.items()):
        components[name] = initialize_array("input", name, count)
        for field, value in (values | {"id": index * 10**6 + np.arange(count)}).items():
            components[name][field] = value
    return PowerGridModel(components).calculate_power_flow(symmetric=False)["node"]["u_pu"][1:]


def solve_balanced_reference(grid, active_w, reactive_var):
    """Refer each cell to its MV side, which removes the transformer ratios."""
    mv, lv = grid.mv, grid.lv
    cell = np.repeat(np.arange(grid.cell_count), np.diff(lv.bus_start))
    first_node, ratio = 1 + len(mv.parent) + lv.bus_start[:-1], lv.voltage_ratio[cell]
    lv_parents = np.where(lv.parent < 0, 1 + mv.connection_bus[cell], first_node[cell] + lv.parent)
    mv_pu, lv_pu = (
        (forest.resistance_pu + 1j * forest.reactance_pu).ravel() for forest in (mv, lv)
    )
    impedance_ohm = np.concatenate([mv_pu, lv_pu / ratio**2]) * BASE_V**2
    voltage_pu = solve_reference(
        np.concatenate([1 + mv.parent, lv_parents]),
        impedance_ohm,
        impedance_ohm,
        np.repeat(first_node, np.diff(lv.connection_start)) + lv.connection_bus,
        active_w[:, None] / 3,
        reactive_var[:, None] / 3,
    )
    return voltage_pu[len(mv.parent) :, 0] * ratio


def test_cold_and_warm_solutions_match_power_grid_model():
    grid, generator = build_feeder(), np.random.default_rng(1)
    power_flow = PowerFlow(grid)
    for mean_w in (5000, 5000, -4000, 0):
        active_w = generator.normal(mean_w, 2000, grid.home_count)
        reactive_var = generator.uniform(-600, 0, grid.home_count)
        expected_pu = solve_balanced_reference(grid, active_w, reactive_var)

        solution = solve_feeder(power_flow, active_w, reactive_var)

        assert np.abs(solution.lv.voltage_pu) == pytest.approx(expected_pu, abs=1e-4)
        for row, function in ((MINIMUM, np.minimum), (MAXIMUM, np.maximum)):
            extremes_pu = function.reduceat(expected_pu, grid.lv.bus_start[:-1])
            assert solution.extremes_pu[row] == pytest.approx(extremes_pu, abs=1e-4)


def test_unbalanced_solution_matches_power_grid_model():
    balanced, generator = build_feeder(homes=150, cells=1), np.random.default_rng(2)
    phases = generator.choice(np.uint8([1, 2, 4, 7]), balanced.home_count)
    grid = convert_to_three_phase(balanced, phases)
    active_w = np.where(phases == 1, 4000.0, -1500.0)
    reactive_var = generator.uniform(-500, 0, grid.home_count)
    shares = (phases[:, None] >> np.arange(3) & 1) / np.bitwise_count(phases)[:, None]
    positive_ohm = (balanced.lv.resistance_pu + 1j * balanced.lv.reactance_pu).ravel() * BASE_V**2
    expected_pu = solve_reference(
        1 + grid.lv.parent,
        positive_ohm,
        ZERO_SEQUENCE_RATIO * positive_ohm,
        1 + grid.lv.connection_bus,
        active_w[:, None] * shares,
        reactive_var[:, None] * shares,
    )
    power_flow = PowerFlow(grid)

    solution = solve_feeder(power_flow, active_w, reactive_var)

    assert np.ptp(expected_pu, axis=1).max() > 0.05
    assert np.abs(solution.lv.voltage_pu) == pytest.approx(expected_pu.ravel(), abs=1e-4)
    home_mpu = 1000 * (expected_pu[grid.lv.connection_bus] * shares).sum(axis=1)
    assert power_flow.measure_home_voltages_mpu() == pytest.approx(home_mpu, abs=0.7)


def test_fixed_power_acts_like_a_home_at_the_same_bus():
    grid = build_feeder(homes=150, cells=1)
    fixed_power = np.zeros((4, len(grid.lv.parent), 1), np.float32)
    rows = [FIXED_LOAD_W, FIXED_LOAD_VAR, FIXED_GENERATION_W]
    fixed_power[rows, grid.lv.connection_bus[-1], 0] = 60_000, 20_000, 40_000
    with_fixed = grid._replace(lv=grid.lv._replace(fixed_power=fixed_power))
    is_last = np.arange(grid.home_count) == grid.home_count - 1

    solution = solve_feeder(PowerFlow(with_fixed), 0 * is_last, 0 * is_last, (0.5, 0.25))

    expected_pu = solve_balanced_reference(grid, -20_000.0 * is_last, -10_000.0 * is_last)
    assert np.abs(solution.lv.voltage_pu) == pytest.approx(expected_pu, abs=1e-4)


@pytest.mark.parametrize("active_w", [-30_000, -1e9, np.nan])
def test_divergence_raises_and_does_not_spoil_the_next_solution(active_w):
    grid = build_feeder()
    power_flow, zeros = PowerFlow(grid), np.zeros(grid.home_count)

    with pytest.raises(ArithmeticError, match="feeder 0 does not converge"):
        solve_feeder(power_flow, zeros + active_w, zeros)
    recovered = solve_feeder(power_flow, zeros - 500, zeros)

    expected_pu = solve_balanced_reference(grid, zeros - 500, zeros)
    assert np.abs(recovered.lv.voltage_pu) == pytest.approx(expected_pu, abs=1e-4)


def test_slices_cover_every_feeder_once():
    slices = split_into_slices(open_grid(GridSpec(preset="city")).build(range(90)))

    assert len(slices) > 1
    assert [feeder for feeders in slices for feeder in feeders] == list(range(90))
