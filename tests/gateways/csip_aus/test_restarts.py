import asyncio
import sqlite3
from contextlib import closing

import numpy as np
import pytest

from cellvpp.gateways.csip_aus.access import ClientAccess
from cellvpp.gateways.csip_aus.contacts import LEASE_TIMEOUT_S
from cellvpp.gateways.csip_aus.process import FIRST_LEASE_TIMEOUT_S, wait_for_leases
from cellvpp.gateways.csip_aus.resources import Request
from cellvpp.leases.terms import LeaseClass
from cellvpp.numerics.arrays import UNKNOWN
from cellvpp.protocol.gateway_frames import LAPSED, LEASED, NO_LEASE, OFFLINE
from checks.harness.csip_aus import CLIENT, TERMS, Gateway, encode_device, encode_settings


@pytest.fixture
def gateway(tmp_path):
    gateway = Gateway(tmp_path)
    gateway.send_lease(1, export_w=4000, default_export_w=1500)
    gateway.get_default()
    gateway.send_response()
    gateway.now_s += TERMS.settle_s
    gateway.send_response()
    assert gateway.send_reading(3000) == 1
    return gateway


def test_timing_and_nominal_voltage_follow_the_polled_register(gateway):
    terms = LeaseClass(lease_s=30, renewal_s=10, settle_s=5, clock_allowance_s=2)
    gateway.send_register(0, 2, polled_timing=terms, nominal_voltage_v=np.float32([253]))
    assert 'pollRate="300"' in gateway.send_request("GET", "/dcap")

    assert gateway.get_telemetry().voltage_mpu[0] == 1000
    assert 'pollRate="10"' in gateway.send_request("GET", "/dcap")
    assert 10_000 / gateway.get_default().setGradW <= terms.settle_s


def test_restart_keeps_the_control_default_and_reading_but_no_release(tmp_path, gateway):
    telemetry = Gateway(tmp_path, now_s=gateway.now_s + 10).get_telemetry()

    assert telemetry.status.tolist() == [LEASED, OFFLINE, OFFLINE]
    assert (telemetry.export_limit_w[0], telemetry.default_export_w[0]) == (4000, 1500)
    assert (telemetry.net_export_w[0], telemetry.reading_age_ms[0]) == (3000, 11_000)
    assert telemetry.settled_sequence[0] == 0


@pytest.mark.parametrize(
    ("elapsed_s", "expected_status"), [(300, LAPSED), (600, OFFLINE), (-100, OFFLINE)]
)
def test_restart_is_no_contact(tmp_path, gateway, elapsed_s, expected_status):
    telemetry = Gateway(tmp_path, now_s=gateway.now_s + elapsed_s).get_telemetry()

    assert telemetry.status[0] == expected_status
    assert expected_status == OFFLINE or telemetry.default_export_w[0] == 1500


@pytest.mark.parametrize("has_state", [True, False], ids=["stored state", "earlier release"])
def test_poll_that_finds_no_control_is_reported(tmp_path, gateway, has_state):
    if not has_state:
        with closing(sqlite3.connect(tmp_path / "registrations.sqlite")) as database:
            database.execute("DROP TABLE client_states")
    gateway = Gateway(tmp_path, now_s=gateway.now_s + 10)

    assert not gateway.list_controls()
    telemetry = gateway.get_telemetry()
    assert (telemetry.status[0], telemetry.fetch_age_ms[0]) == (LAPSED, 0)
    assert telemetry.fetched_duration_ms[0] == 0
    assert telemetry.export_limit_w[0] == (4000 if has_state else UNKNOWN)


@pytest.mark.parametrize(
    ("lease_delay_s", "expected_delay_s"), [(15, 15), (None, 10 + FIRST_LEASE_TIMEOUT_S)]
)
def test_clients_are_served_only_after_the_timing_and_the_first_leases(
    tmp_path, gateway, lease_delay_s, expected_delay_s
):
    gateway = Gateway(tmp_path, now_s=gateway.now_s + 10)
    started_s = gateway.now_s

    def advance_clock():
        gateway.now_s += 1
        if gateway.now_s - started_s == 10:
            gateway.get_telemetry()
        if gateway.now_s - started_s == lease_delay_s:
            gateway.send_lease(2, export_w=4000)
        return gateway.now_s

    asyncio.run(wait_for_leases(gateway.homes, gateway.states, advance_clock))

    assert expected_delay_s <= gateway.now_s - started_s <= expected_delay_s + 1


def test_control_of_a_shortened_lease_releases_nothing_before_the_previous_one_ends(
    tmp_path, gateway
):
    gateway = Gateway(tmp_path, now_s=gateway.now_s + 10)
    terms = LeaseClass(lease_s=30, renewal_s=10, settle_s=5, clock_allowance_s=2)
    gateway.send_register(0, 2, polled_timing=terms)
    gateway.send_lease(2, export_w=1000, duration_s=30)
    gateway.get_default()
    gateway.send_response()
    gateway.now_s += 6

    assert gateway.send_reading(0) == 0


def test_default_without_a_lease_follows_only_the_newest_round(tmp_path, gateway):
    gateway = Gateway(tmp_path, now_s=gateway.now_s + 3 * TERMS.renewal_s)
    assert gateway.states.count_unleased_homes(gateway.now_s) == 1
    gateway.send_lease(3, export_w=NO_LEASE, default_export_w=600)
    gateway.send_lease(2, export_w=NO_LEASE, default_export_w=1500)
    gateway.send_register(0, 2)

    assert gateway.states.count_unleased_homes(gateway.now_s) == 0
    assert gateway.get_default().DERControlBase_.opModExpLimW.value == 600
    assert not gateway.list_controls()


def test_restarted_gateway_asks_for_the_defaults_that_it_reports_as_stored(tmp_path, gateway):
    gateway = Gateway(tmp_path, now_s=gateway.now_s + 10)
    assert gateway.get_telemetry().needs_defaults
    gateway.send_lease(2, export_w=4000, default_export_w=1500)
    assert not gateway.get_telemetry().needs_defaults


def test_outage_of_under_two_polls_keeps_the_default(tmp_path, gateway):
    stopped_s = gateway.now_s + 0.8 * TERMS.renewal_s
    gateway = Gateway(tmp_path, now_s=stopped_s + 1.3 * TERMS.renewal_s)
    if gateway.get_telemetry().status[0] != OFFLINE:  # a head leases only to online homes
        gateway.send_lease(2, export_w=4000, default_export_w=1500)
    elif gateway.get_telemetry().needs_defaults:
        gateway.send_lease(2, export_w=NO_LEASE, default_export_w=1500)

    assert gateway.get_default().DERControlBase_.opModExpLimW.value == 1500


def request_controls(gateway, lfdi=CLIENT):
    request = Request(CLIENT, gateway.now_s, limit=255)
    return gateway.resources.handle_request("GET", f"/edev/{lfdi}/derc", request)


def test_first_poll_after_an_outage_of_under_two_polls_finds_a_control(tmp_path, gateway):
    gateway = Gateway(tmp_path, now_s=gateway.now_s + 2.1 * TERMS.renewal_s)
    assert gateway.get_telemetry().status[0] == OFFLINE
    gateway.send_lease(2, export_w=NO_LEASE, default_export_w=1500)
    assert request_controls(gateway).is_provisional

    gateway.now_s += 4
    assert gateway.get_telemetry().status[0] == LAPSED
    gateway.send_lease(3, export_w=4000)

    reply = request_controls(gateway)
    assert not reply.is_provisional and "<DERControl " in reply.body


def test_only_the_first_poll_after_an_absence_waits_for_a_lease(tmp_path, gateway):
    gateway = Gateway(tmp_path, now_s=gateway.now_s + 2.1 * TERMS.renewal_s)
    assert request_controls(gateway).is_provisional
    for elapsed_s in (LEASE_TIMEOUT_S, TERMS.renewal_s):
        gateway.now_s += elapsed_s
        assert not request_controls(gateway).is_provisional


def test_returning_aggregator_waits_once_for_the_homes_that_it_last_polled(tmp_path):
    access = {CLIENT: ClientAccess(True, {"000000", "000001", "000002"})}
    gateway, lfdis = Gateway(tmp_path, clients=()), [digit * 40 for digit in "012"]
    gateway.registry.access = access
    for home, lfdi in enumerate(lfdis):
        gateway.send_request("POST", "/edev", encode_device(lfdi))
        gateway.registry.set_home(gateway.registry.get_device(CLIENT, lfdi), f"{home:06}")
        gateway.send_request("PUT", f"/edev/{lfdi}/der/settings", encode_settings(5000))
    for polled_lfdis in (lfdis, lfdis[:2], lfdis[:2]):  # it abandons the third home
        gateway.now_s += TERMS.renewal_s
        assert not any(request_controls(gateway, lfdi).is_provisional for lfdi in polled_lfdis)

    gateway = Gateway(tmp_path, clients=(), now_s=gateway.now_s + 2.1 * TERMS.renewal_s)
    gateway.registry.access = access
    assert request_controls(gateway, lfdis[0]).is_provisional
    assert gateway.get_telemetry().status.tolist() == [LAPSED, LAPSED, OFFLINE]
    gateway.now_s += 4
    gateway.send_lease(2, export_w=4000)

    assert all("<DERControl " in request_controls(gateway, lfdi).body for lfdi in lfdis[:2])
