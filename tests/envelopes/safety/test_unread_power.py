"""Estimates beside power that no meter reads, against an AC power flow."""

from itertools import product

import numpy as np
import pytest
from scipy.optimize import brentq

from cellvpp.audit.power_flow import Injections, PowerFlow, compute_mv_voltages_pu
from cellvpp.envelopes.assumed_errors import METER_ERROR_PU
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.offline import estimate_state
from cellvpp.envelopes.safety.estimation import Readings
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.safety.unread_power import UnreadPower
from cellvpp.grid.model import Homes
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.preparation import prepare_grid
from cellvpp.numerics.arrays import EXPORT, IMPORT, UNKNOWN
from checks.workloads.american_feeders import format_script
from tests.envelopes.safety.test_voltage_band import REACTIVE_RATIO, plan_device_power_w
from tests.grid.importers.test_american_supplies import FEEDER, SPLIT_PHASE

LOAD_W = 500
SOURCE = """
clear
new circuit.zone basekv=11 pu=1.0 bus1=busbar mvasc3=2000 mvasc1=2000
new line.feeder bus1=busbar bus2=tee r1=0.3 x1=0.35 r0=0.6 x0=1.2 length=6 units=km normamps=400
"""
STREET = """
new transformer.{name} buses=[tee {name}] conns=[delta wye] kvs=[11 0.415] kvas=[315 315] xhl=4
new line.{name} bus1={name} bus2={name}_end r1=0.2 x1=0.08 r0=0.8 x0=0.3 length=0.1 units=km
"""
BANK = """
new line.spur{index} bus1=tee bus2=bank{index} r1=0.3 x1=0.35 length=0.1 units=km
new capacitor.bank{index} bus1=bank{index} kv=11 kvar=450
"""
LONE_CUSTOMER = STREET.format(name="shop") + "new load.shop bus1=shop_end kv=0.415 kw={kw} pf=0.95"


def format_streets(*elements):
    """Return a script for three streets of nine homes, with the other `elements` after them."""
    lines = [SOURCE]
    for street in "abc":
        lines.append(STREET.format(name=street))
        lines += (
            f"new load.{street}{home} bus1={street}_end.{home % 3 + 1} phases=1 kv=0.24 kw=1"
            for home in range(9)
        )
    lines += [*elements, "set voltagebases=[11 0.415]", "calcvoltagebases"]
    return "\n".join(lines)


def import_streets(directory, *elements):
    return import_script(directory, format_streets(*elements))


def import_script(directory, script):
    (path := directory / "feeder.dss").write_text(script)
    spec, planning = prepare_grid(GridSpec(network=str(path)), Planning(), directory)
    return Tiers(open_grid(spec).grid, planning)


def read_homes(tiers, shares, load_w=LOAD_W, grid=None):
    """Return exact readings, and the true solution, with `shares` of the fixed power on."""
    grid, load_w = grid or tiers.grid, np.full(tiers.grid.home_count, load_w, np.float32)
    if grid.lv.metered_power.size:
        lv = grid.lv._replace(fixed_power=grid.lv.fixed_power - grid.lv.metered_power)
        grid = grid._replace(lv=lv)
    flow = PowerFlow(grid, 1e-5)
    injections = Injections(-load_w, -REACTIVE_RATIO * load_w, grid.source_voltage_pu, shares)
    solution = flow.solve_feeders(injections, range(1))
    readings = Readings.from_load(tiers, np.int32(load_w))
    return readings._replace(voltage_pu=flow.measure_home_voltages_pu()), solution


def compute_room_pu(voltage_pu):
    return np.dstack([1.1 - voltage_pu, voltage_pu - 0.94])


def compute_lost_room_pu(state, solution):
    """Return the true room of the LV rows, less the estimated one."""
    true_pu = compute_room_pu(abs(solution.lv.voltage_pu).reshape(-1, 3))
    return true_pu - state.cells.voltage_room_pu


def find_home(tiers, name):
    return tiers.grid.list_names("homes").tolist().index(name.encode())


@pytest.mark.parametrize("generation_share", [0.0, 1.0])
def test_only_reading_of_a_cell_gives_the_room_that_its_neighbours_confirm(
    tmp_path, generation_share
):
    banks = BANK.format(index=1), BANK.format(index=2)
    tiers = import_streets(tmp_path, *banks, LONE_CUSTOMER.format(kw=1))
    readings, solution = read_homes(tiers, (0.0, generation_share))

    lost_pu = compute_lost_room_pu(estimate_state(tiers, readings), solution)

    assert tiers.cell_prior_pu.max() > 0.02
    assert lost_pu.min() >= 0 and lost_pu.max() < 0.004


@pytest.mark.parametrize("error_pu", [-0.1, -0.015, 0.015, 0.1])
def test_false_only_reading_of_a_cell_gives_no_room(tmp_path, error_pu):
    banks = BANK.format(index=1), BANK.format(index=2)
    tiers = import_streets(tmp_path, *banks, LONE_CUSTOMER.format(kw=1))
    readings, solution = read_homes(tiers, (0.0, 0.5))
    readings.voltage_pu[home := find_home(tiers, "shop")] += error_pu

    lost_pu = compute_lost_room_pu(estimate_state(tiers, readings), solution)

    cell = tiers.grid.lv.find_tree(home)
    assert lost_pu[slice(*tiers.grid.lv.bus_start[cell : cell + 2])].min() >= 0


def test_change_bound_covers_all_capacitors_switching_together(tmp_path):
    tiers = import_streets(tmp_path, *(BANK.format(index=index) for index in range(3)))
    off_state, on_state = (
        estimate_state(tiers, read_homes(tiers, (0.0, share))[0]).cells for share in (0.0, 1.0)
    )

    rise_pu = (off_state.voltage_room_pu - on_state.voltage_room_pu)[..., EXPORT]

    assert rise_pu.min() > 0.025
    assert (off_state.voltage_change_pu[..., EXPORT] >= rise_pu).all()
    assert (on_state.voltage_change_pu[..., IMPORT] >= rise_pu).all()
    assert (on_state.voltage_change_pu[..., EXPORT] < rise_pu - 0.01).all()


def test_large_customer_leaves_the_export_of_its_feeder(tmp_path):
    tiers = import_streets(tmp_path, LONE_CUSTOMER.format(kw=280))
    is_shop = np.arange(28) == find_home(tiers, "shop")
    readings, _ = read_homes(tiers, (0.0, 0.0), np.where(is_shop, 140_000, LOAD_W))

    export_w = plan_device_power_w(tiers, estimate_state(tiers, readings))[EXPORT]

    assert export_w[~is_shop].min() > 3000


@pytest.mark.parametrize(
    ("name", "max_load_share"),
    [
        ("ieee-13", 0.5),
        ("ieee-34", 0.5),
        ("ieee-123", 1.0),
        ("ieee-34", 1.0),
    ],
)
def test_estimate_is_near_or_beyond_every_mv_voltage(tmp_path, name, max_load_share):
    tiers = import_script(tmp_path, format_script(name))
    for shares in product((0.0, max_load_share), (0.0, 1.0)):
        readings, solution = read_homes(tiers, shares)
        true_pu = compute_room_pu(compute_mv_voltages_pu(tiers.grid, solution, range(1)))

        room_pu = estimate_state(tiers, readings).feeders.voltage_room_pu + tiers.feeder_margin_pu

        assert (room_pu[tiers.mv_buses] - true_pu).max() < 0.0035


def test_export_takes_no_unread_bus_above_a_regulator_across_its_limit(tmp_path):
    """The capacitor is on at light load. The homes below the regulators read normal voltages."""
    tiers = import_script(tmp_path, format_script("ieee-34"))
    grid = tiers.grid._replace(source_voltage_pu=np.float32([1.055]))
    bus = grid.names.mv_buses.tolist().index(b"n1")
    limit_pu = grid.voltage_margins.compute_limits_pu(len(grid.mv.parent), 1.1, 0.94)[bus, EXPORT]

    def measure_excess_pu(load_share, export_w=0):
        _, solution = read_homes(tiers, (load_share, 1.0), LOAD_W - export_w, grid)
        return compute_mv_voltages_pu(grid, solution, range(1))[bus].max() - limit_pu

    load_share = brentq(lambda share: measure_excess_pu(share) + 2e-5, 0, 0.5, xtol=1e-5)
    readings, _ = read_homes(tiers, (load_share, 1.0), LOAD_W, grid)

    export_w = plan_device_power_w(tiers, estimate_state(tiers, readings))[EXPORT]

    assert abs(readings.voltage_pu - 1.04).max() < 0.03
    for home in range(grid.home_count):
        assert measure_excess_pu(load_share, export_w * (np.arange(grid.home_count) == home)) < 0


def test_load_of_an_offline_customer_counts_once_on_the_feeder(tmp_path):
    tiers = import_streets(tmp_path, LONE_CUSTOMER.format(kw=280))
    is_shop = np.arange(28) == find_home(tiers, "shop")
    readings, solution = read_homes(tiers, (0.0, 0.0), np.where(is_shop, 280_000, LOAD_W))
    shop_w = readings.load_w * is_shop
    readings = readings._replace(
        load_w=readings.load_w - shop_w,
        unknown_load_w=shop_w,
        unread_load_w=shop_w,
        uncontrolled_va=readings.uncontrolled_va * ~is_shop,
        voltage_pu=np.where(is_shop, np.float32(np.nan), readings.voltage_pu),
    )

    lost_pu = compute_lost_room_pu(estimate_state(tiers, readings), solution)

    is_street = tiers.cells.trees.expand_to_buses(np.diff(tiers.grid.lv.connection_start) > 1)
    assert lost_pu[is_street].min() >= 0 and lost_pu[is_street].max() < 0.003


def estimate_mean_voltage_loss_pu(directory, silent_nodes, silent_w):
    """Return the lost room where 6 three-phase homes are read, and 45 homes are silent."""
    lines = [SOURCE, STREET.format(name="a")]
    lines += (f"new load.read{home} bus1=a_end kv=0.415 kw=1" for home in range(6))
    lines += (
        f"new load.silent{home} bus1=a_end.{nodes} phases={nodes.count('.') + 1} kv=0.24 kw=1"
        for home, nodes in enumerate(np.resize(silent_nodes, 45))
    )
    lines += ["set voltagebases=[11 0.415]", "calcvoltagebases"]
    tiers = import_script(directory, "\n".join(lines))
    is_silent = np.arange(51) >= 6
    homes = Homes(*np.zeros((3, 51), np.int32), np.int32(11_000 * ~is_silent))
    tiers = Tiers(tiers.grid._replace(homes=homes), tiers.planning)
    load_w = np.append([LOAD_W] * 6, np.resize(silent_w, 45))
    exact, solution = read_homes(tiers, (0.0, 0.0), load_w)
    readings = Readings.from_load(tiers, np.int32(np.where(is_silent, UNKNOWN, load_w)))
    readings = readings._replace(
        voltage_pu=np.where(is_silent, np.nan, exact.voltage_pu),
        unread_load_w=readings.unknown_load_w,
        is_assumed=is_silent,
    )
    return compute_lost_room_pu(estimate_state(tiers, readings), solution)


@pytest.mark.parametrize("silent_w", [(2400, 0, 0), (2400, 2400, 0)])
def test_mean_voltage_bounds_each_phase_beside_unbalanced_silent_load(tmp_path, silent_w):
    assert estimate_mean_voltage_loss_pu(tmp_path, ["1", "2", "3"], silent_w).min() >= 0


def test_mean_voltage_narrows_the_bound_on_balanced_silent_load(tmp_path):
    lost_pu = estimate_mean_voltage_loss_pu(tmp_path, ["1.2.3"], 400)

    assert lost_pu.min() >= 0 and lost_pu[-1, :, IMPORT].max() < 0.01


def test_mean_of_a_centre_tapped_winding_bounds_both_halves(tmp_path):
    poles = (
        SPLIT_PHASE.replace("pole", f"pole{index}")
        + f"new load.home{index} phases=2 bus1=pole{index}.1.2 kv=0.208 kw=1\n"
        for index in range(3)
    )
    capacitor = "new capacitor.bank bus1=tee kv=12.47 kvar=600"
    tiers = import_script(tmp_path, FEEDER + "".join(poles) + capacitor)

    bound_pu = UnreadPower(tiers).bound_corrections(np.zeros(3, np.float32)).cell_pu

    np.testing.assert_allclose(bound_pu[:, :2], METER_ERROR_PU, atol=1e-4)
