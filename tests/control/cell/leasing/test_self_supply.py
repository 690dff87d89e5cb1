from cellvpp.audit.records import Violation
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.preparation import prepare_grid
from cellvpp.numerics.arrays import EXPORT
from cellvpp.protocol.requests import GetHome
from cellvpp.protocol.views import HomeView
from cellvpp.simulator.model_events import ApplyModelEvent
from cellvpp.simulator.virtual.model_player import ModelPlayer
from tests.control.cell.leasing.plant import CELL_GROUP, Plant

HOMES_PER_CELL = 10
HIGH_CELL = slice(0, HOMES_PER_CELL)


def write_network(directory, high_no_load_pu):
    """Three cells with solar at noon. The first is at `high_no_load_pu`, less 0.005 pu per kW."""
    cells = {"high": high_no_load_pu * 0.3984, "east": 0.41, "west": 0.41}
    tables = {
        "buses": ["name,voltage_kv,source_voltage_pu", "grid,11,1", "fork,11,"]
        + [f"{name},{voltage_kv}," for name, voltage_kv in cells.items()],
        "branches": ["name,from_bus,to_bus,resistance_ohm,reactance_ohm", "trunk,grid,fork,5,1"]
        + [f"t-{name},fork,{name},{1.0 if name == 'high' else 0.05},0.01" for name in cells],
        "homes": ["name,bus,solar_kw"]
        + [f"{name}{index},{name},5" for name in cells for index in range(HOMES_PER_CELL)],
    }
    for name, rows in tables.items():
        (directory / f"{name}.csv").write_text("\n".join(rows))


def start_plant(directory, high_no_load_pu):
    write_network(directory, high_no_load_pu)
    spec, planning = prepare_grid(GridSpec(network=str(directory)), Planning(), directory)
    plant = Plant(1, spec, start_time="12:00", planning=planning)
    plant.run_for(12)
    return plant


def list_violations(plant):
    records = plant.cluster.environment.field_records
    return [record for _, record in records if isinstance(record, Violation)]


def get_device_power_w(plant):
    return plant.shard.homes.equipment.powers.actual_w.sum(axis=0)


def is_rise_within_the_least_room(plant):
    """Return whether the first cell's devices have stopped, and others add under 0.002 pu."""
    power_w = get_device_power_w(plant)
    return not power_w[HIGH_CELL].any() and power_w.sum() * 5 / 11e3**2 < 0.002


def test_cell_gives_up_part_of_its_self_supply_and_its_neighbours_keep_theirs(tmp_path):
    plant = start_plant(tmp_path, 1.103)

    assert plant.run_for(20) == 0

    power_w, load_w = get_device_power_w(plant), plant.shard.homes.equipment.powers.load_w
    assert 0 < power_w[HIGH_CELL].sum() < 0.8 * load_w[HIGH_CELL].sum()
    assert (power_w >= load_w)[HOMES_PER_CELL:].all()


def test_devices_add_almost_nothing_to_an_overvoltage_of_load_alone_through_a_failover(tmp_path):
    plant = start_plant(tmp_path, 1.13)
    plant.cluster.kill_node(plant.cluster.find_head_node(CELL_GROUP))

    for _ in range(40):
        plant.cluster.run_for(0.5)
        assert plant.network.extremes_pu[-1][1] > 1.10
        assert is_rise_within_the_least_room(plant)

    assert not list_violations(plant)
    home = plant.cluster.send_request(GetHome(0), HomeView)
    assert home.envelope.export_limit_w < -50_000  # it supplies no later rise of its load either
    assert home.binding_constraint.startswith("export: maximum voltage")
    plant.step_source_to(1.05)
    plant.run_for(12)
    assert plant.get_limits_w()[EXPORT].min() >= 0


def test_devices_add_almost_nothing_to_an_overvoltage_of_load_alone_through_a_model_change(
    tmp_path,
):
    plant = start_plant(tmp_path, 1.13)
    cluster, fleet = plant.cluster, plant.cluster.fleet.machine
    event = ApplyModelEvent(at_s=0, replaced_transformers=3, transformer_factor=1.1)
    ModelPlayer(cluster).start_event(event)

    for _ in range(60):
        cluster.run_for(0.5)
        (plant.shard,) = fleet.simulations.values()
        assert is_rise_within_the_least_room(plant)

    assert fleet.index.version == 2


def test_cell_that_a_new_tap_exposes_gets_negative_limits_in_its_first_rounds(tmp_path):
    plant = start_plant(tmp_path, 1.05)
    cluster, fleet = plant.cluster, plant.cluster.fleet.machine
    write_network(tmp_path, 1.13)
    ModelPlayer(cluster).start_event(ApplyModelEvent(at_s=0, network=str(tmp_path)))

    cluster.wait_until(lambda: fleet.index.version == 2, 60)
    (plant.shard,) = fleet.simulations.values()
    assert plant.get_limits_w()[EXPORT, HIGH_CELL].max() <= 0
    cluster.wait_until(lambda: is_rise_within_the_least_room(plant), 8)
    cluster.run_for(20)
    assert not list_violations(plant)
