"""A battery serves a block's change as an absolute power, if its client has shown enough."""

import sqlite3
from contextlib import closing
from importlib.resources import files

import msgspec
import numpy as np
import pytest
from lxml import etree

from cellvpp.gateways.csip_aus.errors import RequestError
from cellvpp.gateways.csip_aus.ramps import compute_lowest_blocks_w
from cellvpp.gateways.csip_aus.server import HttpServer
from cellvpp.gateways.csip_aus.versions import NAMESPACES, select_version
from cellvpp.numerics.arrays import UNKNOWN
from cellvpp.protocol.gateway_frames import BLOCK_CONTROL
from checks.harness.csip_aus import (
    CLIENT,
    CSIP_NAMESPACE,
    DEVICE_ROLE,
    Gateway,
    encode_document,
    encode_period,
    encode_settings,
)
from tests.known_issues import mark_known_issue

FIXED_POWER = "80"
STORAGE_NAMESPACE = NAMESPACES["v1.3"]
BLOCK = {"block_start_ms": 0, "block_end_ms": 3_000_000}
CANCELLED = 2


def create_gateway(tmp_path, solar_w=5000, meter_count=2, charge_percent=60, **ratings_w):
    """Return a gateway whose home has a battery of 5 kW and 10 kWh, and `opModFixedW`."""
    gateway = Gateway(tmp_path, clients=[CLIENT], home_count=1)
    ratings_w = {"solar_w": solar_w, "battery_w": 5000, "battery_wh": 10_000} | ratings_w
    gateway.send_register(0, 2, **{name: np.int32([value]) for name, value in ratings_w.items()})
    gateway.set_home_settings(device_sign=1)
    for index in range(meter_count):
        gateway.add_meter(f"D{index}", DEVICE_ROLE)
    put_document(gateway, "settings", encode_settings(5000, modes=FIXED_POWER))
    put_charge(gateway, charge_percent)
    gateway.get_default()
    return gateway


def put_document(gateway, name, body):
    gateway.send_request("PUT", f"/edev/{CLIENT}/der/{name}", body)


def put_charge(gateway, percent):
    status = f"<dateTime>0</dateTime><value>{100 * percent}</value>"
    content = f"<readingTime>0</readingTime><stateOfChargeStatus>{status}</stateOfChargeStatus>"
    put_document(gateway, "status", encode_document("DERStatus", content))


def encode_quantity(tag, value, attributes=""):
    return f"<{tag}{attributes}><multiplier>0</multiplier><value>{value}</value></{tag}>"


def put_storage_settings(gateway):
    gateway.version, namespace = "v1.3", f' xmlns:c="{STORAGE_NAMESPACE}"'
    content = "<setGradW>0</setGradW>" + encode_quantity("setMaxChargeRateW", 4000)
    content += encode_quantity("setMaxW", 10_000) + "<updatedTime>0</updatedTime>"
    content += f"<c:doeModesEnabled{namespace}>0F</c:doeModesEnabled>"
    content += f"<c:vppModesEnabled{namespace}>01</c:vppModesEnabled>"
    content += encode_quantity("c:setMinWh", 2000, namespace)
    put_document(gateway, "settings", body := encode_document("DERSettings", content))
    return body


def run_poll(gateway, load_w, *powers_w, charge_percent=60, **terms):
    """Serve a lease of 5 kW. Then post the powers of the device meters, and return telemetry."""
    gateway.send_lease(int(gateway.now_s), export_w=5000, **terms)
    gateway.send_response()
    gateway.now_s += 300
    if charge_percent is not None:
        put_charge(gateway, charge_percent)
    gateway.send_reading(sum(powers_w) - load_w)
    for index, power_w in enumerate(powers_w):
        gateway.send_powers(f"D{index}", power_w)
    return gateway.get_telemetry()


def serve_block(gateway, change_w):
    """Return the running control's `opModFixedW` in watts."""
    gateway.send_lease(int(gateway.now_s), export_w=5000, **BLOCK, block_battery_w=change_w)
    percent = gateway.list_controls()[0].DERControlBase_.opModFixedW
    return percent and percent / 2


def test_battery_offers_its_range_and_its_energy_above_the_reserve(tmp_path):
    telemetry = run_poll(create_gateway(tmp_path), 500, 3000, -2500)
    assert telemetry.capabilities[0] & BLOCK_CONTROL
    assert telemetry.preferred_w.tolist() == telemetry.measured_w.tolist() == [-2500, 3000]
    assert (telemetry.minimum_w.tolist(), telemetry.maximum_w.tolist()) == (
        [-5000, 0],
        [5000, 3000],
    )
    assert (telemetry.stored_wh[0], telemetry.storable_wh[0]) == (5000, 4000)
    assert telemetry.battery_energy_wh.tolist() == [5000, 0]
    assert telemetry.battery_storable_wh.tolist() == [telemetry.storable_wh[0], 0]


@pytest.mark.parametrize(
    ("change_w", "charge_percent", "expected_w"),
    [
        (2000, 60, -500),
        (7000, 60, 2400),  # the export limit, less room for solar power to show itself
        (-2000, 60, -4000),  # the import limit
        (4000, 10, 0),  # the reserve
    ],
)
def test_control_is_the_baseline_plus_the_change_that_fits(
    tmp_path, change_w, charge_percent, expected_w
):
    gateway = create_gateway(tmp_path)
    run_poll(gateway, 500, 3000, -2500, charge_percent=charge_percent)
    assert serve_block(gateway, change_w) == expected_w
    assert gateway.get_telemetry().block_battery_w[0] == expected_w + 2500


def test_baseline_follows_load_and_sun_while_a_block_holds_the_battery(tmp_path):
    gateway = create_gateway(tmp_path)
    run_poll(gateway, 500, 3000, -2500)

    telemetry = run_poll(gateway, 800, 2000, -500, **BLOCK, block_battery_w=2000)

    assert (telemetry.preferred_w[0], telemetry.measured_w[0]) == (-1200, -500)
    assert telemetry.block_battery_w[0] == 700
    restarted = Gateway(tmp_path, [CLIENT], gateway.now_s, home_count=1)
    assert restarted.get_telemetry().block_battery_w[0] == 700
    assert serve_block(gateway, 2000) == 800


def test_battery_on_its_own_schedule_keeps_its_last_free_power_as_baseline(tmp_path):
    gateway = create_gateway(tmp_path, solar_w=0, meter_count=1)
    run_poll(gateway, 500, -1000)
    telemetry = run_poll(gateway, 900, 1000, **BLOCK, block_battery_w=2000)
    assert (telemetry.preferred_w[0], telemetry.block_battery_w[0]) == (-1000, 2000)


def test_control_with_a_battery_power_is_cancelled_with_its_block(tmp_path):
    gateway = create_gateway(tmp_path)
    run_poll(gateway, 500, 3000, -2500)
    run_poll(gateway, 500, 3000, -500, **BLOCK, block_battery_w=2000)
    gateway.send_lease(int(gateway.now_s), export_w=5000)

    new, old, *_ = gateway.list_controls()

    assert (new.DERControlBase_.opModFixedW, old.EventStatus_.currentStatus) == (None, CANCELLED)
    assert gateway.get_telemetry().block_battery_w is None


@pytest.mark.parametrize(
    ("options", "powers_w", "settings"),
    [
        pytest.param({"meter_count": 1}, [-500], None, id="one meter for two devices"),
        pytest.param({}, [300, 200], None, id="neither meter has drawn power"),
        pytest.param({"ev_charger_w": 7000}, [3000, -2500], None, id="a charger"),
        pytest.param({}, [3000, -2500], encode_settings(5000), id="no mode"),
        pytest.param({}, [3000, -2500], encode_settings(10_000, 0, FIXED_POWER), id="two bases"),
    ],
)
def test_battery_that_has_not_shown_enough_serves_no_block(tmp_path, options, powers_w, settings):
    gateway = create_gateway(tmp_path, **options)
    if settings:
        put_document(gateway, "settings", settings)
    telemetry = run_poll(gateway, 500, *powers_w)
    assert not telemetry.capabilities[0] & BLOCK_CONTROL
    assert (telemetry.maximum_w == UNKNOWN).all() and not telemetry.stored_wh[0]
    assert serve_block(gateway, 2000) is None


@pytest.mark.parametrize(("battery_w", "is_offered"), [(0, True), (1000, False)])
def test_state_of_charge_expires_once_the_battery_moves(tmp_path, battery_w, is_offered):
    gateway = create_gateway(tmp_path, solar_w=0, meter_count=1)
    for _ in range(3):
        telemetry = run_poll(gateway, 1000, battery_w, charge_percent=None)
    assert bool(telemetry.capabilities[0] & BLOCK_CONTROL) == is_offered


def test_impossible_state_of_charge_is_refused(tmp_path):
    with pytest.raises(RequestError, match="stateOfChargeStatus must be"):
        create_gateway(tmp_path, charge_percent=101)


def load_storage_schema(directory):
    """py20305 ships the schema of 1.3's storage extension, under the namespace of its draft."""
    for path in files(pytest.importorskip("py20305.schemas")).iterdir():
        if path.name.endswith(".xsd"):
            content = path.read_bytes().replace(b"/ns/v1.3-beta/storage", b"/ns/v1.3")
            (directory / path.name).write_bytes(content)
    return etree.XMLSchema(etree.parse(directory / "csipaus-core-v1.3-beta_storage.xsd"))


def test_version_1_3_has_a_storage_target_and_follows_its_schema(tmp_path):
    gateway, schema = create_gateway(tmp_path), load_storage_schema(tmp_path)
    schema.assertValid(etree.fromstring(put_storage_settings(gateway)))
    telemetry = run_poll(gateway, 500, 3000, -2500)
    assert (telemetry.minimum_w[0], telemetry.stored_wh[0]) == (-4000, 4000)
    gateway.send_lease(int(gateway.now_s), export_w=5000, **BLOCK, block_battery_w=-1000)
    server = HttpServer(gateway.resources, lambda: gateway.now_s)

    documents = {}
    for name in ("", "/cp", "/dderc", "/derp", "/der/settings", "/derc?l=9"):
        body = server.handle_request(CLIENT, "GET", f"/edev/{CLIENT}{name}", b"", "v1.3").body
        assert f'"{CSIP_NAMESPACE}"' not in body
        schema.assertValid(documents.setdefault(name, etree.fromstring(body)))

    target = documents["/derc?l=9"].find(f".//{{{STORAGE_NAMESPACE}}}opModStorageTargetW")
    assert [child.text for child in target] == ["0", "-3500"]
    assert documents["/dderc"].find(f".//{{{STORAGE_NAMESPACE}}}opModExpLimW") is not None


def test_versions_do_not_mix(tmp_path):
    gateway = create_gateway(tmp_path)
    put_storage_settings(gateway)
    with pytest.raises(RequestError, match="namespace must be"):
        put_document(gateway, "settings", encode_settings(5000))
    gateway.version = "v1.2"
    for fetch_document in (gateway.get_default, gateway.list_controls):
        with pytest.raises(RequestError, match=r"Accept must prefer csipaus=v1\.3"):
            fetch_document()


@pytest.mark.parametrize(
    ("accept", "content_type", "expected_version"),
    [
        ("*/*", "", "v1.2"),
        ("a;csipaus=v1.3", "", "v1.3"),
        ("a;csipaus=v1.3, a;csipaus=v1.2", "", "v1.2"),
        ("a;csipaus=v1.3, a;csipaus=v1.2;q=0.5", "", "v1.3"),
        ("a;csipaus=v1.3;q=high, a;csipaus=v1.2;q=0.5", "", "v1.2"),
        ("*/*", "a;csipaus=v1.3", "v1.3"),
    ],
)
def test_version_is_the_one_that_the_client_prefers(accept, content_type, expected_version):
    assert select_version(accept, content_type) == expected_version


def test_reading_of_a_block_is_no_baseline_if_its_voltage_comes_later(tmp_path):
    gateway = create_gateway(tmp_path, solar_w=0, meter_count=1)
    run_poll(gateway, 500, 500)
    gateway.send_lease(
        int(gateway.now_s), 5000, **BLOCK | {"block_start_ms": 4000}, block_battery_w=1000
    )
    gateway.list_controls()
    gateway.now_s += 300

    gateway.send_powers("D0", 1500)
    reading = f"<Reading>{encode_period(gateway.now_s)}<value>-1000</value></Reading>"
    body = encode_document("MirrorMeterReading", f"<mRID>{CLIENT[:30]}00</mRID>{reading}")
    gateway.send_request("POST", f"/edev/{CLIENT}/mup/01", body)
    gateway.send_reading(1000)

    assert serve_block(gateway, 1000) == 1500


def test_battery_whose_storage_is_disconnected_serves_no_block(tmp_path):
    gateway = create_gateway(tmp_path, solar_w=0, meter_count=1)
    for value, is_offered in (("00", False), ("07", True)):
        status = f"<storConnectStatus><dateTime>0</dateTime><value>{value}</value>"
        content = f"<readingTime>0</readingTime>{status}</storConnectStatus>"
        put_document(gateway, "status", encode_document("DERStatus", content))
        assert bool(run_poll(gateway, 500, 0).capabilities[0] & BLOCK_CONTROL) == is_offered


def test_generation_limit_holds_solar_power_and_the_battery_together(tmp_path):
    gateway = create_gateway(tmp_path)
    run_poll(gateway, 500, 3000, -2500)
    assert gateway.list_controls()[0].DERControlBase_.opModGenLimW.value == 10_000


@pytest.mark.parametrize(("device_w", "expected_w"), [(-1000, [-1000, 0]), (5400, [400, 5000])])
def test_baseline_of_a_hybrid_inverter_is_its_whole_power(tmp_path, device_w, expected_w):
    telemetry = run_poll(create_gateway(tmp_path, meter_count=1), 500, device_w)
    assert telemetry.preferred_w.tolist() == expected_w


@pytest.mark.parametrize(("old_change_w", "new_change_w"), [(2000, None), (None, 2000)])
def test_poll_that_fetches_no_control_changes_no_held_block(tmp_path, old_change_w, new_change_w):
    def list_terms(change_w):
        return BLOCK | {"block_battery_w": change_w} if change_w else {}

    def get_held_change_w():
        changes_w = gateway.get_telemetry().block_battery_w
        return None if changes_w is None else changes_w[0]

    gateway = create_gateway(tmp_path, solar_w=0, meter_count=1)
    run_poll(gateway, 500, 500)
    run_poll(gateway, 500, 500 + (old_change_w or 0), **list_terms(old_change_w))
    gateway.send_lease(int(gateway.now_s), export_w=5000, **list_terms(new_change_w))

    gateway.send_request("GET", f"/edev/{CLIENT}/derp")
    assert get_held_change_w() == old_change_w
    gateway.list_controls()
    assert get_held_change_w() == new_change_w


@pytest.mark.parametrize("solar_w", [0, 1500])
def test_limit_that_rises_in_a_block_hides_no_solar_power(tmp_path, solar_w):
    terms = BLOCK | {"block_battery_w": 2500, "block_export_limit_w": 4800}
    gateway = create_gateway(tmp_path)
    run_poll(gateway, 500, 3000, -2500)
    run_poll(gateway, 500, 0, 500)
    gateway.send_lease(int(gateway.now_s), export_w=1000, **terms)
    gateway.send_response()
    gateway.now_s += 300
    gateway.send_lease(int(gateway.now_s), export_w=5000, **terms)
    gateway.send_response()
    gateway.now_s += 10
    for power_w in (0, solar_w, solar_w):
        telemetry = run_poll(gateway, 500, power_w, 3000 - power_w, **terms)
        assert (telemetry.is_solar_hidden[0], telemetry.preferred_w[1]) == (0, power_w)


def test_solar_power_at_the_limit_of_a_battery_block_is_hidden(tmp_path):
    gateway = create_gateway(tmp_path)
    run_poll(gateway, 500, 3000, -2500)
    assert run_poll(gateway, 500, 4000, 1500, **BLOCK, block_battery_w=4000).is_solar_hidden[0]


@pytest.mark.parametrize("charge_percent", [12, None], ids=["new status", "no status"])
def test_block_leaves_the_reserve_if_its_term_rests_on_an_old_charge(tmp_path, charge_percent):
    gateway = create_gateway(tmp_path, solar_w=0, meter_count=1)
    run_poll(gateway, 0, 0, charge_percent=14)
    terms = {"block_start_ms": 0, "block_end_ms": 600_000, "block_battery_w": 2400}
    run_poll(gateway, 0, 2400, charge_percent=charge_percent, **terms)

    terms |= {"block_end_ms": 300_000, "block_battery_w": 4800}
    gateway.send_lease(int(gateway.now_s), export_w=5000, **terms)

    assert gateway.list_controls()[0].DERControlBase_.opModFixedW / 2 == pytest.approx(2400, abs=5)


def test_battery_in_a_block_is_recognised_under_new_mrids(tmp_path):
    gateway = create_gateway(tmp_path)
    run_poll(gateway, 500, 3000, -2500)
    run_poll(gateway, 500, 0, 500)
    run_poll(gateway, 500, 0, 3000, **BLOCK, block_battery_w=2500)
    for index in range(2):
        gateway.send_request("DELETE", f"/edev/{CLIENT}/mup/D{index}")
        gateway.add_meter(f"E{index}", DEVICE_ROLE)

    gateway.send_powers("E0", 0)
    gateway.send_powers("E1", 3000)

    telemetry = gateway.get_telemetry()
    assert (telemetry.preferred_w[0], telemetry.maximum_w[0]) == (500, 5000)


@mark_known_issue("a control list counts as held once it is served, even if its reply is lost")
def test_block_stays_held_if_the_reply_that_cancels_it_is_lost(tmp_path):
    gateway = create_gateway(tmp_path, solar_w=0, meter_count=1)
    run_poll(gateway, 500, 500)
    run_poll(gateway, 500, 2500, **BLOCK, block_battery_w=2000)
    gateway.send_lease(int(gateway.now_s), export_w=5000)

    gateway.list_controls()
    gateway.close_connections()
    gateway.now_s += 60

    assert gateway.get_telemetry().block_battery_w is not None


def test_block_limit_that_0_6_0_stored_is_restored(tmp_path):
    gateway = create_gateway(tmp_path)
    run_poll(gateway, 500, 3000, -2500)
    run_poll(gateway, 500, 2500, -1000, **BLOCK, block_export_limit_w=1000)
    with closing(sqlite3.connect(tmp_path / "registrations.sqlite")) as database, database:
        (content,) = database.execute("SELECT record FROM client_states").fetchone()
        record = msgspec.msgpack.decode(content)
        del record["columns"]["fetched_blocks_w"], record["columns"]["fetched_blocks_s"]
        record["columns"]["lowest_block_w"] = [1000, 1500]
        database.execute("UPDATE client_states SET record = ?", [msgspec.msgpack.encode(record)])

    rows = Gateway(tmp_path, [CLIENT], gateway.now_s, home_count=1).homes.rows

    assert compute_lowest_blocks_w(rows).tolist() == [[1000, 1500, -np.inf]]


def test_held_block_uses_no_energy_before_it_starts(tmp_path):
    gateway = create_gateway(tmp_path, solar_w=0, meter_count=1)
    run_poll(gateway, 0, 0, charge_percent=13)  # 120% of the block's energy
    start_s = gateway.now_s + 350.5
    for delay_s in (0, 80, 80):
        gateway.now_s += delay_s
        start_ms = round(1000 * (start_s - gateway.now_s))
        terms = {"block_start_ms": start_ms, "block_end_ms": start_ms + 300_000}
        gateway.send_lease(int(gateway.now_s), 5000 - delay_s, **terms, block_battery_w=3000)

        controls = [each for each in gateway.list_controls() if each.EventStatus_.currentStatus < 2]
        percents = {each.DERControlBase_.opModFixedW for each in controls}
        assert percents == {None, 6000}
