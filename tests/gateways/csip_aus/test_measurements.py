import json
import sqlite3
from contextlib import closing

import pytest

from cellvpp.gateways.csip_aus.access import ClientAccess
from cellvpp.gateways.csip_aus.errors import RequestError
from cellvpp.leases.terms import LeaseClass
from cellvpp.numerics.arrays import UNKNOWN
from cellvpp.protocol.home_faults import SILENT_METER
from checks.harness.csip_aus import (
    CLIENT,
    DEVICE_ROLE,
    OTHER_CLIENT,
    SITE_ROLE,
    TERMS,
    UNIX_OFFSET_S,
    Gateway,
)

SHORT_TERMS = LeaseClass(lease_s=25, renewal_s=10, settle_s=45, clock_allowance_s=60)


@pytest.fixture
def gateway(tmp_path):
    gateway = Gateway(tmp_path)
    gateway.get_default()
    gateway.list_controls()
    return gateway


def start_poll(gateway):
    gateway.now_s += gateway.homes.terms.renewal_s
    gateway.list_controls()


def get_powers_w(gateway):
    telemetry = gateway.get_telemetry()
    return telemetry.load_w[0], telemetry.net_export_w[0]


@pytest.mark.parametrize("is_site_first", [True, False])
def test_new_usage_points_replace_those_of_the_previous_start(tmp_path, gateway, is_site_first):
    for start in range(1, 20):
        gateway.now_s += 10
        gateway.list_controls()
        meters = [(f"A{start:03}", SITE_ROLE, -1600), (f"B{start:03}", DEVICE_ROLE, 1400)]
        for mrid, role_flags, export_w in meters[:: 1 if is_site_first else -1]:
            gateway.add_meter(mrid, role_flags, first_id=10 * (role_flags == SITE_ROLE))
            gateway.send_powers(mrid, export_w, first_id=10 * (role_flags == SITE_ROLE))
            gateway.now_s += 0.1
        assert get_powers_w(gateway) == (3000, -1600)

    gateway = Gateway(tmp_path, now_s=gateway.now_s)
    gateway.send_powers("A019", -1000, first_id=10)
    gateway.send_powers("B019", 1400)
    assert get_powers_w(gateway) == (2400, -1000)


def test_new_device_meter_is_never_added_to_one_that_it_may_replace(gateway):
    gateway.add_meter("0B", DEVICE_ROLE)
    gateway.now_s += 100
    gateway.send_reading(-1600)
    gateway.send_powers("0B", 1400)
    gateway.now_s += 1
    gateway.add_meter("0C", DEVICE_ROLE, first_id=10)
    loads_w = []
    for _ in range(3):
        gateway.send_reading(-1600)
        gateway.send_powers("0C", 1400, first_id=10)
        loads_w.append(get_powers_w(gateway)[0])
        start_poll(gateway)
    assert loads_w == [3000] * 3

    gateway.send_reading(-200)
    gateway.send_powers("0C", 1400, first_id=10)
    gateway.send_powers("0B", 1400)
    assert get_powers_w(gateway) == (3000, -200)


def test_meters_may_share_a_reading_id(gateway):
    gateway.add_meter("0A", SITE_ROLE)
    gateway.add_meter("0B", DEVICE_ROLE)
    gateway.send_powers("0A", -1600)
    gateway.send_powers("0B", 1400)
    assert get_powers_w(gateway) == (3000, -1600)


def test_load_never_comes_from_readings_of_different_polls(gateway):
    gateway.add_meter("0B", DEVICE_ROLE)
    gateway.send_reading(-3000)
    gateway.send_powers("0B", 0)

    start_poll(gateway)
    gateway.send_reading(0)
    assert get_powers_w(gateway) == (3000, -3000)
    assert gateway.get_telemetry().reading_age_ms[0] == 1000 * TERMS.renewal_s

    start_poll(gateway)
    gateway.send_reading(0)
    assert get_powers_w(gateway) == (UNKNOWN, 0)
    gateway.send_powers("0B", 3000)
    assert get_powers_w(gateway) == (3000, 0)


def test_power_with_a_silent_phase_is_unknown(gateway):
    gateway.add_meter("0A", SITE_ROLE, phases=(128, 64, 32), first_id=10)
    gateway.add_meter("0B", DEVICE_ROLE)
    powers_w = []
    for phase_count in (3, 2, 2, 2):
        gateway.send_powers("0A", *[-900] * phase_count, first_id=10)
        gateway.send_powers("0B", 0)
        powers_w.append(get_powers_w(gateway))
        start_poll(gateway)
    assert powers_w == [(2700, -2700)] * 2 + [(UNKNOWN, UNKNOWN)] * 2


def test_silent_device_meter_hides_the_load_until_it_is_deleted(gateway):
    gateway.add_meter("0B", DEVICE_ROLE)
    gateway.add_meter("0C", DEVICE_ROLE, first_id=10)
    for _ in range(4):
        start_poll(gateway)
        gateway.send_reading(-1600)
        gateway.send_powers("0B", 1400)
        assert get_powers_w(gateway) == (UNKNOWN, -1600)

    gateway.send_request("DELETE", f"/edev/{CLIENT}/mup/0C")
    gateway.send_powers("0B", 1400)
    assert get_powers_w(gateway) == (3000, -1600)
    with pytest.raises(RequestError, match="no MirrorUsagePoint"):
        gateway.send_request("DELETE", f"/edev/{CLIENT}/mup/0C")


def test_household_import_does_not_stop_the_release_of_a_solar_home(gateway):
    gateway.send_lease(1, export_w=0)
    gateway.send_response()
    gateway.now_s += TERMS.settle_s
    assert gateway.send_reading(-4000) == 1


@pytest.mark.parametrize("lag_s", [0, 55])
def test_lease_settles_with_a_long_ramp_and_a_late_clock(gateway, lag_s):
    gateway.send_register(0, 2, polled_timing=SHORT_TERMS)
    for sequence in range(1, 14):
        gateway.send_lease(sequence, export_w=0, duration_s=SHORT_TERMS.lease_s)
        gateway.send_response()
        start = int(gateway.now_s + UNIX_OFFSET_S) - lag_s
        period = f"<timePeriod><duration>0</duration><start>{start}</start></timePeriod>"
        settled_sequence = gateway.send_reading(0, period)
        gateway.now_s += SHORT_TERMS.renewal_s
        assert gateway.get_telemetry().voltage_mpu[0] == 1100
    assert settled_sequence == (2 if lag_s else 8)


def test_devices_follow_their_swapped_rows_of_the_client_table(gateway):
    gateway.send_lease(1, export_w=1000)
    gateway.registry.access[CLIENT] = ClientAccess(False, {"000001"})
    gateway.registry.access[OTHER_CLIENT] = ClientAccess(False, {"000000"})

    for client, name in ((CLIENT, "000001"), (OTHER_CLIENT, "000000")):
        assert f">{name}<" in gateway.send_request("GET", f"/edev/{client}/cp", client=client)
    gateway.now_s += 1
    assert gateway.list_controls()[0].DERControlBase_.opModExpLimW.value == 1000


def test_site_reading_alone_does_not_show_that_a_metered_inverter_has_stopped(gateway):
    gateway.add_meter("0B", DEVICE_ROLE)
    gateway.send_lease(1, export_w=-300)
    gateway.send_response()
    gateway.now_s += TERMS.settle_s
    assert gateway.send_reading(-800) == 0
    gateway.send_powers("0B", 0)
    assert gateway.get_telemetry().settled_sequence[0] == 1


def test_restart_does_not_replace_a_silent_meter_that_posted_beside_a_newer_one(tmp_path, gateway):
    gateway.add_meter("0B", DEVICE_ROLE)
    gateway.now_s += 6
    gateway.add_meter("0C", DEVICE_ROLE, first_id=10)
    gateway.now_s += 1
    gateway.send_powers("0B", 2000)

    gateway = Gateway(tmp_path, now_s=gateway.now_s + 10)
    for _ in range(4):
        start_poll(gateway)
        gateway.send_reading(500)
        gateway.send_powers("0C", 1000, first_id=10)
        assert get_powers_w(gateway) == (UNKNOWN, 500)


@pytest.mark.parametrize("abandoned_count", [0, 1])
def test_upgrade_replaces_only_abandoned_device_meters(tmp_path, gateway, abandoned_count):
    mrids = ["0B", "0C", "0D"]
    for mrid in mrids:
        gateway.add_meter(mrid, DEVICE_ROLE)
    with closing(sqlite3.connect(tmp_path / "registrations.sqlite")) as database, database:
        for client, record in database.execute("SELECT client, record FROM devices").fetchall():
            registration = json.loads(record)
            registration["usage_points"] = {  # as 0.4.0 stored them
                mrid: {key: point[key] for key in ("role_flags", "channels")}
                for mrid, point in registration["usage_points"].items()
            }
            record = json.dumps(registration).encode()
            database.execute("UPDATE devices SET record = ? WHERE client = ?", (record, client))

    gateway = Gateway(tmp_path, now_s=gateway.now_s + 10)
    for _ in range(3):
        start_poll(gateway)
        gateway.send_reading(0)
        for mrid in mrids[abandoned_count:]:
            gateway.send_powers(mrid, 1000)
    assert get_powers_w(gateway) == (1000 * (3 - abandoned_count), 0)


@pytest.mark.parametrize("has_new_site_meter", [True, False])
def test_client_may_return_to_earlier_mrids(gateway, has_new_site_meter):
    for prefix in "ABA":
        gateway.now_s += 10
        site_id = f"{prefix}1" if has_new_site_meter else "A1"
        gateway.add_meter(site_id, SITE_ROLE)
        gateway.add_meter(f"{prefix}2", DEVICE_ROLE)
        gateway.now_s += 1
        gateway.send_powers(site_id, -1000)
        gateway.send_powers(f"{prefix}2", 1400)

    for _ in range(3):
        start_poll(gateway)
        gateway.send_powers("A1", -1600)
        gateway.send_powers("A2", 1400)
    assert get_powers_w(gateway) == (3000, -1600)


def test_meters_that_are_declared_at_each_poll_do_not_replace_each_other(gateway):
    for mrids in [("0B", "0C")] * 4 + [("0C",)] * 4:
        start_poll(gateway)
        for mrid in mrids:
            gateway.now_s += 6
            gateway.add_meter(mrid, DEVICE_ROLE)
            gateway.send_powers(mrid, 1000)
        gateway.send_reading(500)
    assert get_powers_w(gateway) == (UNKNOWN, 500)


def test_site_reading_of_another_period_hides_only_the_load(gateway):
    gateway.add_meter("0B", DEVICE_ROLE)
    gateway.send_lease(1, export_w=5000)
    gateway.send_response()
    start_poll(gateway)
    gateway.send_reading(2300)
    gateway.now_s += 6
    gateway.send_powers("0B", 2800)

    assert get_powers_w(gateway) == (UNKNOWN, 2300)
    assert gateway.get_telemetry().maximum_w[0] == 2800


@pytest.mark.parametrize("has_restart", [False, True])
def test_meter_that_outlasted_a_second_site_meter_is_not_abandoned(tmp_path, gateway, has_restart):
    gateway.add_meter("0B", DEVICE_ROLE)
    gateway.now_s += 100
    gateway.add_meter("A1", SITE_ROLE)
    gateway.add_meter("A2", DEVICE_ROLE)
    for index in range(8):
        if index == 4 and has_restart:
            gateway = Gateway(tmp_path, now_s=gateway.now_s)
        start_poll(gateway)
        gateway.send_reading(-1600)
        for mrid in ("0B", "A2") if index < 4 else ("0B",):
            gateway.send_powers(mrid, 700)
    assert get_powers_w(gateway) == (UNKNOWN, -1600)


def test_meters_that_another_tool_declared_once_do_not_hide_the_load(gateway):
    gateway.add_meter("0B", DEVICE_ROLE)
    gateway.now_s += 100
    gateway.add_meter("A1", SITE_ROLE)
    gateway.add_meter("A2", DEVICE_ROLE)
    for _ in range(4):
        start_poll(gateway)
        gateway.send_reading(-1600)
        gateway.send_powers("0B", 1400)
    assert get_powers_w(gateway) == (3000, -1600)


def test_device_meter_that_another_tool_declared_alone_does_not_hide_the_load(gateway):
    gateway.add_meter("0B", DEVICE_ROLE)
    gateway.now_s += 100
    gateway.add_meter("A2", DEVICE_ROLE)
    for _ in range(12):
        start_poll(gateway)
        gateway.send_reading(-1600)
        gateway.send_powers("0B", 1400)
    assert get_powers_w(gateway) == (3000, -1600)


def test_newest_device_meter_that_falls_silent_hides_the_load_and_is_a_fault(gateway):
    gateway.add_meter("0B", DEVICE_ROLE)
    gateway.now_s += 100
    gateway.add_meter("A2", DEVICE_ROLE)
    gateway.send_powers("A2", 500)
    for _ in range(12):
        start_poll(gateway)
        gateway.send_reading(-1600)
        gateway.send_powers("0B", 1400)
    assert get_powers_w(gateway) == (UNKNOWN, -1600)
    assert gateway.get_telemetry().faults[0] == SILENT_METER
