"""A head and its simulated gateways: shared cells, registers, readings and large connections."""

import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.grid.stored import StoredGrid
from cellvpp.numerics.arrays import KIND_COUNT, UNKNOWN
from cellvpp.protocol.gateway_frames import (
    Acknowledgement,
    HomeRegister,
    MeterReading,
    Poll,
    RegisterRequest,
    Telemetry,
)
from cellvpp.protocol.requests import GetCapacity, GetHome, GetReport
from cellvpp.protocol.views import Capacity, HomeView, Report
from cellvpp.simulator.virtual.network import GATEWAY, Packet
from tests.control.cell.test_validation import (
    TARGET_MW,
    alter_frames,
    get_homes,
    list_alarms,
    set_values,
    start_cluster,
    start_single_home,
)
from tests.simulator.virtual.clusters import (
    CELL_GROUP,
    EXTENSION_S,
    GRID,
    hold_packets,
    record_messages,
)


@pytest.fixture
def cluster(tmp_path):
    """Gateway 0 has the even homes of every cell, and gateway 1 the odd ones."""
    grid = open_grid(GRID).build(range(1))
    contracts = grid.get_contracts()._replace(gateway=np.arange(GRID.homes, dtype=np.int32) % 2)
    path = StoredGrid(grid._replace(contracts=contracts)).save(tmp_path)
    return start_cluster(GridSpec(network=str(path)), gateway_count=2, is_watched=True)


def request_readings(cluster):
    options = {"needs_device_readings": True, "needs_home_readings": True, "meter_period_s": 1.0}
    alter_frames(cluster, Poll, lambda poll: replace(poll, **options))


def test_gateways_that_share_cells_add_up(cluster):
    report = cluster.post_target(TARGET_MW)
    cluster.run_for(9)
    assert report.confirmed_mw == pytest.approx(TARGET_MW, rel=0.02)
    metered_mw = cluster.send_request(GetReport(report.sequence), Report).metered_mw
    assert metered_mw == pytest.approx(TARGET_MW, rel=0.02)
    batteries = get_homes(cluster).equipment.batteries
    stored_wh = 1e6 * cluster.send_request(GetCapacity(), Capacity).stored_mwh
    assert stored_wh == pytest.approx((batteries.energy_wh - batteries.reserve_wh).sum(), rel=0.01)
    assert list_alarms(cluster) == []


def test_gateway_that_fails_costs_its_cells_only_its_own_homes(cluster):
    hold_packets(cluster, lambda packet: packet.source == GATEWAY and packet.message.gateway == 1)
    cluster.run_for(20 + EXTENSION_S)
    assert get_homes(cluster).leases.state.is_leased.tolist() == [True, False] * 15
    answers = record_messages(cluster, Acknowledgement)
    report = cluster.post_target(-0.1)
    assert report.confirmed_mw == pytest.approx(answers[-1].confirmed_w.sum() / 1e6)
    assert report.confirmed_mw < 0 and report.unavailable_cell_count == 0


def test_gateway_that_lacks_the_model_version_gets_its_register_before_any_lapse(cluster):
    cluster.fleet.machine.simulations[0].gateways.scopes[1].header = 1, 0, 99
    registers = record_messages(cluster, HomeRegister)
    for _ in range(40):
        cluster.run_for(0.5)
        assert get_homes(cluster).leases.state.is_leased.all()
    (register,) = registers
    assert register.home_ids.tolist() == list(range(1, 30, 2))
    names = [f"home-{home}".encode() for home in register.home_ids]
    assert (register.names, list(register.name_lengths)) == (b"".join(names), list(map(len, names)))
    assert (register.solar_w == open_grid(GRID).build(range(1)).homes.solar_w[1::2]).all()


def test_repeated_register_requests_are_answered_twice_in_a_renewal_period(cluster):
    registers = record_messages(cluster, HomeRegister)
    request = Packet(GATEWAY, cluster.find_head_node(CELL_GROUP), RegisterRequest(0, 0, 1))
    for _ in range(39):
        cluster.network.deliver_packet(request)
        cluster.run_for(0.1)
    assert len(registers) == 2


def test_frame_of_another_model_version_is_ignored(cluster):
    alter_frames(cluster, Acknowledgement, lambda frame: replace(frame, model_version=2))
    cluster.post_target(TARGET_MW)
    homes = [cluster.send_request(GetHome(home), HomeView) for home in range(2)]
    assert [home.confirmed_w is None for home in homes] == [True, False]


def test_optional_readings_arrive_only_while_they_are_requested(cluster):
    request_readings(cluster)
    cluster.run_for(4)
    cluster.post_target(TARGET_MW)
    readings = record_messages(cluster, MeterReading)
    cluster.run_for(8)
    assert [reading.gateway for reading in readings if reading.sequence is None] == [0] * 8
    frames = record_messages(cluster, Telemetry)
    cluster.wait_until(lambda: frames)
    cluster.run_for(0.001)
    (head,), powers = cluster.list_heads(CELL_GROUP), get_homes(cluster).equipment.powers
    telemetry, gateway = head.telemetry, head.telemetry.gateways[0]
    power_w = powers.actual_w[:, ::2].sum(axis=1)
    measured_w = telemetry.measured_w[gateway.devices].sum()
    assert measured_w == power_w.sum()
    assert (telemetry.net_export_w + telemetry.load_w)[::2].sum() == measured_w
    assert (telemetry.net_export_w != UNKNOWN).all()  # every poll asks for it
    assert 0 <= telemetry.reading_age_ms[0] <= 1000

    readings.clear()
    cluster.wait_until(lambda: readings)
    power_w = powers.actual_w[:, ::2].sum(axis=1)
    cluster.run_for(0.001)
    reading = readings[0]
    assert reading.home_count.sum() == 15
    assert reading.kind_power_w.reshape(-1, KIND_COUNT).sum(axis=0) == pytest.approx(power_w)
    assert (reading.kind_change_w.reshape(-1, KIND_COUNT).sum(axis=1) == reading.change_w).all()
    assert reading.change_w.sum() < 0 and list_alarms(cluster) == []

    cluster.network.drop_rules.clear()
    cluster.run_for(5)
    assert (telemetry.measured_w == UNKNOWN).all()


@pytest.mark.parametrize(
    "name",
    [
        "measured_w",
        "battery_energy_wh",
        "battery_storable_wh",
        "net_export_w",
        "net_export_var",
        "reading_age_ms",
    ],
)
def test_optional_reading_beyond_its_rating_is_unknown(cluster, name):
    request_readings(cluster)
    alter_frames(cluster, Telemetry, lambda frame: set_values(frame, 1, **{name: 10**8}))
    cluster.run_for(8)
    (alarm,), (head,) = list_alarms(cluster), cluster.list_heads(CELL_GROUP)
    assert f"reports {name} = {10**8}," in alarm
    assert UNKNOWN < getattr(head.telemetry, name).max() < 10**8


@pytest.mark.parametrize("name", ["voltage_mpu", "load_w", "preferred_w", "maximum_w", "stored_wh"])
def test_unknown_value_is_no_fault(cluster, name):
    alter_frames(
        cluster, Telemetry, lambda frame: set_values(frame, slice(None), **{name: UNKNOWN})
    )
    cluster.run_for(20)
    assert list_alarms(cluster) == []
    assert cluster.send_request(GetCapacity(), Capacity).leased_home_count == GRID.homes
    assert (cluster.send_request(GetHome(0), HomeView).voltage_pu is None) == (
        name == "voltage_mpu"
    )
    assert cluster.post_target(TARGET_MW).confirmed_mw == pytest.approx(TARGET_MW, rel=0.02)


def test_connection_of_500_kw_is_leased_dispatched_and_metered(tmp_path):
    cluster = start_single_home(tmp_path, solar_w=500_000)
    report = cluster.post_target(-0.25)
    cluster.run_for(9)
    home = cluster.send_request(GetHome(0), HomeView)
    assert home.envelope.export_limit_w > 300_000
    assert (home.setpoints_w, home.confirmed_w) == ({"solar": -250_000}, -250_000)
    assert cluster.send_request(GetReport(report.sequence), Report).metered_mw == -0.25
    assert list_alarms(cluster) == []
