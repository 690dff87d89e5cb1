"""Faulty frames from one of a shard's three gateways."""

import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.envelopes.planning import Planning
from cellvpp.grid.spec import GridSpec
from cellvpp.grid.stored import StoredGrid
from cellvpp.leases.terms import LeaseId, Token
from cellvpp.model.build.network_import import import_cluster_grid
from cellvpp.numerics.arrays import MAX_HOME_POWER_W, UNKNOWN
from cellvpp.protocol.gateway_frames import (
    Acknowledgement,
    ChangeNotice,
    Envelopes,
    FieldFrame,
    MeterReading,
    Poll,
    Telemetry,
    iterate_arrays,
)
from cellvpp.protocol.home_faults import ALARM_TEXTS, SLOW_RAMP, UNKNOWN_SIGN
from cellvpp.protocol.requests import GetCapacity, GetCell, GetHome, GetReport, ListFeeders
from cellvpp.protocol.views import Capacity, CellView, FeederTable, HomeView, Report
from cellvpp.simulator.field_events import CutCells
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.checkers.promises import watch_promises
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.network import GATEWAY, LATENCY_S, Packet
from tests.simulator.virtual.clusters import (
    CELL_GROUP,
    EXTENSION_S,
    GRID,
    hold_packets,
    record_messages,
)

TARGET_MW = -0.02


def start_cluster(grid=GRID, gateway_count=3, is_watched=False):
    cluster = VirtualCluster(Scenario(grid=grid), gateway_count=gateway_count)
    if is_watched:
        watch_promises(cluster)
    cluster.wait_until_ready()
    cluster.run_for(10)
    cluster.start_scenario()
    return cluster


def alter_frames(cluster, frame_type, alter_frame):
    """Replace each frame of `frame_type` from gateway 0, until the drop rules are cleared."""

    def replace_if_matching(packet):
        if is_match := isinstance(packet.message, frame_type) and packet.message.gateway == 0:
            altered = replace(packet, message=alter_frame(packet.message))
            cluster.loop.call_later(LATENCY_S, cluster.network.deliver_packet, altered)
        return is_match

    cluster.network.drop_rules.append(replace_if_matching)


def set_values(frame, index, **values):
    arrays = {name: getattr(frame, name).copy() for name in values}
    for name, value in values.items():
        arrays[name][index] = value
    return replace(frame, **arrays)


def list_alarms(cluster):
    return cluster.send_request(ListFeeders(), FeederTable).alarms


def get_homes(cluster):
    return cluster.fleet.machine.simulations[0].homes


def check_other_gateways_are_served(cluster):
    assert get_homes(cluster).leases.state.is_leased[cluster.topology.layout.home_start[1] :].all()
    assert cluster.send_request(GetCell(1), CellView).alarms == []


def start_single_home(directory, **ratings):
    """Return a cluster of one home, whose network has room for any request."""
    tables = {
        "buses": ["name,voltage_kv,source_voltage_pu", "kiosk,0.4,1.0", "lv,0.4,"],
        "branches": ["name,from_bus,to_bus,resistance_ohm,reactance_ohm", "a,kiosk,lv,0.001,0.005"],
        "homes": [
            "name,bus,solar_kw,battery_kw,battery_kwh,ev_charger_kw",
            "8 Hill Road,lv,1,0,0,0",
        ],
    }
    for name, lines in tables.items():
        (directory / f"{name}.csv").write_text("\n".join(lines))
    imported = import_cluster_grid(directory, GridSpec(network=str(directory)), Planning())
    grid = imported.source.build(range(1))
    homes = grid.homes._replace(**{name: np.int32([value]) for name, value in ratings.items()})
    path = StoredGrid(grid._replace(homes=homes)).save(directory)
    return start_cluster(GridSpec(network=str(path)), gateway_count=1)


@pytest.mark.parametrize(("rating_w", "expected_w"), [(7400, 18_900), (22_000, 33_500)])
def test_limit_of_a_home_whose_devices_exceed_int16_does_not_wrap(tmp_path, rating_w, expected_w):
    cluster = start_single_home(
        tmp_path, battery_w=11_500, battery_wh=27_000, ev_charger_w=rating_w
    )
    alter_frames(
        cluster, Telemetry, lambda frame: set_values(frame, [0, 1], minimum_w=[-11_500, -22_000])
    )
    frames = record_messages(cluster, Envelopes)
    cluster.run_for(20)
    assert frames[-1].import_limit_w.tolist() == [expected_w]


@pytest.mark.parametrize(("power_w", "has_alarm"), [(5250, False), (15_000, True)])
def test_home_is_granted_no_more_than_its_registered_rating(tmp_path, power_w, has_alarm):
    cluster = start_single_home(tmp_path, solar_w=5000)
    powers_w = {"preferred_w": power_w, "maximum_w": power_w}
    alter_frames(cluster, Telemetry, lambda frame: set_values(frame, 0, **powers_w))
    cluster.run_for(20)
    assert cluster.send_request(GetHome(0), HomeView).envelope.export_limit_w == 5000
    text = f"home 0 (8 Hill Road) reports maximum_w = {power_w}, outside 0 to 5000"
    assert cluster.send_request(GetCell(0), CellView).alarms == [text] * has_alarm
    assert list_alarms(cluster) == [f"cell 0: {text}"] * has_alarm
    cluster.network.drop_rules.clear()
    cluster.run_for(17)
    assert list_alarms(cluster) == []


@pytest.mark.parametrize(
    ("name", "value", "subject", "expected_lapse_count"),
    [
        ("status", 200, "home 0", 1),
        ("voltage_mpu", 0, "home 0", 1),
        ("voltage_mpu", 2300, "home 0", 1),
        ("load_w", -32_768, "home 0", 0),
        ("default_export_w", -1_000_001, "home 0", 0),
        ("default_import_w", -1, "home 0", 0),
        ("preferred_w", 32_767, "home", 0),
        ("minimum_w", -32_768, "home", 0),
        ("maximum_w", 32_767, "home", 0),
        ("stored_wh", 2**31 - 1, "its gateway", 0),
        ("storable_wh", 1 - 2**31, "its gateway", 0),
    ],
)
def test_invalid_telemetry_value_is_named_and_contained(name, value, subject, expected_lapse_count):
    cluster = start_cluster()
    alter_frames(cluster, Telemetry, lambda frame: set_values(frame, 0, **{name: value}))
    cluster.run_for(32)
    (alarm,) = list_alarms(cluster)
    assert alarm.startswith(f"cell 0: {subject} ") and f"reports {name} = {value}," in alarm
    assert (~get_homes(cluster).leases.state.is_leased).sum() == expected_lapse_count
    capacity = cluster.send_request(GetCapacity(), Capacity)
    assert capacity.leased_home_count == GRID.homes - expected_lapse_count
    assert 0 <= capacity.stored_mwh < 1 and 0 <= capacity.storable_mwh < 1


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"preferred_w": np.zeros(99, np.int32)}, "preferred_w has shape (99,), but"),
        ({"stored_wh": np.zeros((1, 1), np.int32)}, "stored_wh has shape (1, 1), but"),
        ({"token": Token(1, float("nan"))}, "token has time_s = nan"),
        ({"token": Token(1, float("inf"))}, "token has time_s = inf"),
        ({"lease_id": LeaseId(2**63, -1)}, "lease_id = "),
    ],
)
def test_unusable_telemetry_costs_only_its_gateway(changes, expected):
    cluster = start_cluster()
    groups = cluster.get_status().groups
    alter_frames(cluster, Telemetry, lambda frame: replace(frame, **changes))
    cluster.run_for(30)
    check_other_gateways_are_served(cluster)
    assert cluster.get_status().groups == groups
    invalid, missing = list_alarms(cluster)
    assert invalid.startswith(f"gateway 0 sent an invalid Telemetry: {expected}")
    assert missing == "gateway 0 sends no valid telemetry"


@pytest.mark.parametrize("remaining_s", [-1.0, float("nan")])
def test_acknowledgement_with_an_invalid_remaining_time_is_refused(remaining_s):
    cluster = start_cluster()
    alter_frames(cluster, Acknowledgement, lambda frame: replace(frame, remaining_s=remaining_s))
    cluster.send_request(cluster.create_target(-0.01), Report)
    expected = f"gateway 0 sent an invalid Acknowledgement: remaining_s = {remaining_s}"
    assert any(alarm.startswith(expected) for alarm in list_alarms(cluster))


@pytest.mark.parametrize("is_answering", [False, True])
def test_gateway_that_keeps_reconnecting_neither_stops_nor_multiplies_rounds(is_answering):
    cluster = start_cluster()
    if not is_answering:
        hold_packets(cluster, lambda packet: packet.message == Poll(0, 0, 1))
    process = cluster.nodes[cluster.find_head_node(CELL_GROUP)].process
    frames = record_messages(cluster, Envelopes)
    for is_connected in [False, True] * 100:
        process.run_step(process.machine.report_gateway_connection, 0, is_connected)
        cluster.run_for(0.1)
    check_other_gateways_are_served(cluster)
    assert 5 <= len({frame.lease_id for frame in frames}) <= 15


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"lease_id": LeaseId(1, 10**6)}, "gateway 0 reports lease_id = "),
        ({}, "cell 0: home 0 (home-0) reports that it has settled in lease [1, 1000000]"),
    ],
)
def test_lease_id_that_was_never_issued_releases_nothing(changes, expected):
    cluster = start_cluster()
    charged_w = cluster.send_request(GetCell(0), CellView).export_charged_w

    def claim_release(frame):
        idle = set_values(frame, slice(None), settled_sequence=10**6, preferred_w=0, maximum_w=0)
        return replace(idle, **changes)

    alter_frames(cluster, Telemetry, claim_release)
    cluster.run_for(8)
    assert cluster.send_request(GetCell(0), CellView).export_charged_w >= charged_w
    assert list_alarms(cluster)[0].startswith(expected)


def test_confirmation_beyond_the_ratings_is_not_delivered():
    cluster = start_cluster()
    alter_frames(cluster, Acknowledgement, lambda frame: set_values(frame, 0, confirmed_w=-32_767))
    assert cluster.post_target(TARGET_MW).delivered_mw >= 1.01 * TARGET_MW
    (alarm,) = cluster.send_request(GetCell(0), CellView).alarms
    assert alarm.startswith("home 0 (home-0) reports confirmed_w = -32767")


@pytest.mark.parametrize("name", ["change_w", "net_export_w", "home_count"])
def test_meter_reading_beyond_the_ratings_is_not_reported(name):
    cluster = start_cluster()
    alter_frames(cluster, MeterReading, lambda frame: set_values(frame, 0, **{name: 10**9}))
    readings = record_messages(cluster, MeterReading)
    sequence = cluster.post_target(TARGET_MW).sequence
    cluster.run_for(9)
    report = cluster.send_request(GetReport(sequence), Report)
    expected_w = sum(reading.change_w.sum() for reading in readings if reading.gateway)
    assert report.metered_mw == pytest.approx(expected_w / 1e6, abs=1e-5)
    assert abs(report.metered_net_export_mw or 0) < 1
    assert list_alarms(cluster)[0].startswith(f"cell 0: its gateway reports {name} = {10**9}")


def test_early_meter_reading_does_not_displace_those_of_other_gateways():
    cluster = start_cluster()
    sequence = cluster.post_target(TARGET_MW).sequence
    readings = record_messages(cluster, MeterReading)
    early = MeterReading(0, 0, 1, sequence, *np.zeros((3, 1), np.int32))
    cluster.network.deliver_packet(Packet(GATEWAY, cluster.find_head_node(CELL_GROUP), early))
    cluster.run_for(9)
    expected_mw = sum(reading.change_w.sum() for reading in readings) / 1e6
    metered_mw = cluster.send_request(GetReport(sequence), Report).metered_mw
    assert metered_mw == pytest.approx(expected_mw, abs=1e-5)


def test_change_notices_count_each_home_at_most_once():
    cluster = start_cluster(GridSpec(homes=100, cells=10, feeders=1), gateway_count=10)
    polls = record_messages(cluster, Poll)
    notice = ChangeNotice(0, 0, 1, np.array([10**9], np.int32))
    for _ in range(80):
        cluster.network.deliver_packet(Packet(GATEWAY, cluster.find_head_node(CELL_GROUP), notice))
        cluster.run_for(0.1)
    assert polls.count(Poll(1, 0, 1, needs_home_readings=True)) == 2


@pytest.mark.parametrize("seed", range(5))
def test_random_values_cost_only_their_gateway(seed):
    cluster, rng = start_cluster(), np.random.default_rng(seed)

    def randomise_frame(frame):
        for name, _, values in iterate_arrays(frame):
            limits = np.iinfo(values.dtype)
            value = rng.choice([limits.min, limits.max, rng.integers(limits.min, limits.max)])
            frame = set_values(frame, rng.random(len(values)) < 0.3, **{name: value})
        return frame

    alter_frames(cluster, FieldFrame, randomise_frame)
    frames = record_messages(cluster, Envelopes)
    for target_mw in rng.uniform(-1, 1, 10):
        assert isinstance(cluster.post_target(float(target_mw)), Report)
        cluster.run_for(4)
    check_other_gateways_are_served(cluster)
    ratings = cluster.fleet.machine.simulations[0].grid.homes
    rated_w = np.array([ratings.solar_w, ratings.ev_charger_w]) + ratings.battery_w
    largest_w = np.maximum(rated_w, get_homes(cluster).leases.state.default_w)
    limits_w = np.array(
        [(frame.export_limit_w, frame.import_limit_w) for frame in frames if frame.gateway == 0]
    )
    assert (
        (limits_w[limits_w != UNKNOWN] >= -MAX_HOME_POWER_W).all()
        and (limits_w[:, 1] >= 0).all()
        and (limits_w <= largest_w[:, : limits_w.shape[2]]).all()
    )


def test_each_fault_that_a_gateway_reports_of_a_home_is_an_alarm(tmp_path):
    cluster = start_single_home(tmp_path, solar_w=5000)
    faults = np.uint8([UNKNOWN_SIGN | SLOW_RAMP])
    alter_frames(cluster, Telemetry, lambda frame: replace(frame, faults=faults))
    cluster.run_for(8)
    assert cluster.send_request(GetCell(0), CellView).alarms == [
        f"home 0 (8 Hill Road) {ALARM_TEXTS[bit]}" for bit in (SLOW_RAMP, UNKNOWN_SIGN)
    ]
    cluster.network.drop_rules.clear()
    cluster.run_for(17)
    assert list_alarms(cluster) == []


def test_homes_that_return_over_slow_links_raise_no_alarm():
    event = CutCells(at_s=0, cells=1, link="devices", duration_s=50)
    field = FieldSettings(model="realistic")
    cluster = VirtualCluster(Scenario(grid=GRID, field=field, events=(event,)))
    cluster.wait_until_ready()
    cluster.start_scenario()
    cluster.run_for(50)
    for _ in range(8):
        cluster.run_for(2)
        assert list_alarms(cluster) == []


def test_homes_that_refuse_their_leases_count_as_lapsed_and_offer_nothing():
    cluster = start_cluster()
    home_count = cluster.topology.layout.home_start[1]
    alter_frames(cluster, Envelopes, lambda frame: replace(frame, lease_id=LeaseId(0, 1)))
    cluster.run_for(22 + EXTENSION_S)
    capacity = cluster.send_request(GetCapacity(), Capacity)
    assert capacity.leased_home_count == GRID.homes - home_count
    assert (capacity.lapsed_home_count, capacity.unavailable_cell_count) == (home_count, 1)
    assert cluster.send_request(GetHome(0), HomeView).lease is None
    assert (
        list_alarms(cluster)[0]
        == "cell 0: home 0 (home-0) holds no lease, although it was sent one"
    )
    cluster.network.drop_rules.clear()
    cluster.run_for(9)
    capacity = cluster.send_request(GetCapacity(), Capacity)
    assert (capacity.leased_home_count, capacity.alarm_cell_count) == (GRID.homes, 0)


def test_impossible_load_is_unknown_and_leaves_the_limits_of_other_homes():
    limits_w = []
    for load_w in (UNKNOWN, 2_000_000):
        cluster = start_cluster()
        alter_frames(cluster, Telemetry, lambda frame, w=load_w: set_values(frame, 0, load_w=w))
        frames = record_messages(cluster, Envelopes)
        cluster.run_for(20)
        limits_w.append([frames[-1].export_limit_w.tolist(), frames[-1].import_limit_w.tolist()])
    assert limits_w[0] == limits_w[1]
    assert "reports load_w = 2000000" in list_alarms(cluster)[0]


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("load_w", 400_000),
        ("net_export_w", -400_000),
        ("net_export_var", -400_000),
        ("net_export_var", 400_000),
    ],
)
def test_reading_that_the_network_cannot_carry_is_unknown_and_names_its_home(name, value):
    limits_w = []
    for reading in (UNKNOWN, value):
        cluster = start_cluster()
        alter_frames(
            cluster, Telemetry, lambda frame, each=reading: set_values(frame, 0, **{name: each})
        )
        frames = record_messages(cluster, Envelopes)
        cluster.run_for(20)
        limits_w.append([(each.export_limit_w, each.import_limit_w) for each in frames[-3:]])
    np.testing.assert_equal(*limits_w)
    (alarm,) = list_alarms(cluster)
    assert alarm.startswith(f"cell 0: home 0 (home-0) reports {name} = {value}, outside")


def test_load_of_a_large_service_is_believed_although_it_overloads_the_cell():
    cluster = start_cluster()
    alter_frames(cluster, Telemetry, lambda frame: set_values(frame, 0, load_w=69_000))
    cluster.run_for(20)
    assert not any("reports load_w" in alarm for alarm in list_alarms(cluster))
    assert cluster.send_request(GetCell(0), CellView).import_charged_w < (
        start_cluster().send_request(GetCell(0), CellView).import_charged_w
    )


def test_default_beyond_the_ratings_is_charged_at_the_ratings_and_sent_again(tmp_path):
    cluster = start_single_home(tmp_path, solar_w=8000)
    alter_frames(cluster, Telemetry, lambda frame: set_values(frame, 0, default_export_w=900_000))
    frames = record_messages(cluster, Envelopes)
    cluster.run_for(20)
    assert 8000 <= cluster.send_request(GetCell(0), CellView).export_charged_w <= 8100
    assert frames[-1].default_export_w[0] <= 8000
    assert "home 0 (8 Hill Road) reports default_export_w = 900000" in list_alarms(cluster)[0]
