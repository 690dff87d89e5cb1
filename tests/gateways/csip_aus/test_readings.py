"""Signs, times and energies, in documents that py20305 builds or that follow the schema."""

import numpy as np
import pytest
from py20305.telemetry.mup import (
    DeviceRole,
    PowerDirection,
    ReadingProfile,
    create_meter_reading_list,
    create_mup,
    mup_mrid,
)
from py20305.xml.serialization import to_xml

from cellvpp.gateways.csip_aus.reports import ShardRegister, ShardReport
from cellvpp.numerics.arrays import UNKNOWN
from cellvpp.protocol.home_faults import IMPOSSIBLE_READING, UNKNOWN_SIGN
from checks.harness.csip_aus import (
    CLIENT,
    DEVICE_ROLE,
    TERMS,
    UNIX_OFFSET_S,
    Gateway,
    encode_document,
    encode_period,
    encode_site_meter,
)

SIGNED = {"profile": ReadingProfile.SIGNED_LOAD_CONVENTION}
ENCODINGS = {each.value: {"power_direction": each} for each in PowerDirection} | {"signed": SIGNED}


@pytest.fixture
def gateway(tmp_path):
    """Its client has started a control of 4,500 W, whose ramp has ended."""
    gateway = Gateway(tmp_path)
    gateway.send_lease(1, export_w=4500)
    gateway.get_default()
    gateway.send_response()
    gateway.now_s += TERMS.settle_s
    return gateway


def post_py20305_meter(gateway, data, role=DeviceRole.DER, first_data=None, **options):
    """`data` has `W` positive for a device's generation, and for a site's import."""
    lfdi, now = (
        ("D" if role is DeviceRole.DER else "E") * 40,
        int(gateway.now_s + UNIX_OFFSET_S) + 1,
    )
    point = create_mup(lfdi, first_data or data, 300, role=role, device_lfdi=CLIENT, **options)
    gateway.send_request("POST", "/mup", to_xml(point))
    readings = create_meter_reading_list(lfdi, data, now, role=role, **options)
    gateway.send_request(
        "POST", f"/edev/{CLIENT}/mup/{mup_mrid(lfdi).hex().upper()}", to_xml(readings)
    )
    return gateway.get_telemetry()


def remove_site_meter(gateway):
    gateway.send_request("DELETE", f"/edev/{CLIENT}/mup/01")


@pytest.mark.parametrize("encoding", ENCODINGS)
@pytest.mark.parametrize(
    ("ratings_w", "power_w"),
    [({}, 4000), ({"solar_w": np.int32([0] * 3), "ev_charger_w": np.int32([7000] * 3)}, -1400)],
    ids=["solar", "charger"],
)
def test_register_gives_the_sign_of_a_home_with_one_kind_of_device(
    gateway, encoding, ratings_w, power_w
):
    gateway.send_register(0, 2, **ratings_w)
    gateway.send_reading(power_w - 9000)
    telemetry = post_py20305_meter(gateway, {"W": power_w}, **ENCODINGS[encoding])
    assert (telemetry.measured_w[0], telemetry.load_w[0]) == (power_w, 9000)
    assert (telemetry.settled_sequence[0], telemetry.faults[0]) == (1, 0)


@pytest.mark.parametrize("power_w", [4000, -1400])
@pytest.mark.parametrize(("encoding", "sign"), [("net", -1), ("split", -1), ("signed", 1)])
def test_device_power_of_a_battery_home_is_unknown_until_the_operator_states_its_sign(
    gateway, encoding, sign, power_w
):
    gateway.send_register(0, 2, battery_w=np.int32([5000, 0, 0]))
    gateway.send_reading(power_w - 9000)
    telemetry = post_py20305_meter(gateway, {"W": power_w}, **ENCODINGS[encoding])
    assert (telemetry.load_w[0], telemetry.faults[0]) == (UNKNOWN, UNKNOWN_SIGN)
    assert (telemetry.net_export_w[0], telemetry.settled_sequence[0]) == (power_w - 9000, 0)

    gateway.set_home_settings(device_sign=sign)
    telemetry = post_py20305_meter(gateway, {"W": power_w}, **ENCODINGS[encoding])
    assert (telemetry.load_w[0], telemetry.faults[0]) == (9000, 0)
    assert telemetry.settled_sequence[0] == 1


@pytest.mark.parametrize(
    ("device_sign", "device_w", "site_w"),
    [(1, 4000, -5000), (0, 40_000, 1000), (0, 1000, 4000)],
    ids=["solar that consumes", "beyond the rating", "negative load"],
)
def test_impossible_reading_is_a_fault_and_releases_nothing(gateway, device_sign, device_w, site_w):
    gateway.set_home_settings(device_sign=device_sign)
    gateway.now_s -= 10
    post_py20305_meter(gateway, {"W": 0})
    assert gateway.send_reading(0) == 0  # a complete reading, before the end of the ramp
    gateway.now_s += 10
    post_py20305_meter(gateway, {"W": device_w})
    assert gateway.send_reading(site_w) == 0
    telemetry = gateway.get_telemetry()
    assert (telemetry.load_w[0], telemetry.faults[0]) == (UNKNOWN, IMPOSSIBLE_READING)


@pytest.mark.parametrize("first_import_w", [1, -1], ids=["forward", "reverse"])
def test_site_magnitude_that_may_be_an_export_is_unknown(gateway, first_import_w):
    """py20305's default profile posts magnitudes under the direction of its first reading."""
    remove_site_meter(gateway)
    options = {"role": DeviceRole.SITE_METER, "first_data": {"W": first_import_w}}
    post_py20305_meter(gateway, {"W": -4900}, **options)
    telemetry = post_py20305_meter(gateway, {"W": 5000})
    assert (telemetry.net_export_w[0], telemetry.load_w[0]) == (UNKNOWN, UNKNOWN)
    assert (telemetry.settled_sequence[0], telemetry.faults[0]) == (0, UNKNOWN_SIGN)


@pytest.mark.parametrize("encoding", ["net", "split", "signed"])
@pytest.mark.parametrize("import_w", [-3000, 3000])
def test_site_meter_that_shows_its_direction_is_read(gateway, encoding, import_w):
    remove_site_meter(gateway)
    telemetry = post_py20305_meter(
        gateway, {"W": import_w}, DeviceRole.SITE_METER, **ENCODINGS[encoding]
    )
    assert (telemetry.net_export_w[0], telemetry.faults[0]) == (-import_w, 0)


def test_forward_site_meter_is_signed_from_its_first_negative_value(tmp_path, gateway):
    """open-dynamic-export posts signed values with `flowDirection` 1."""
    body = encode_site_meter(CLIENT).replace(b"<uom>", b"<flowDirection>1</flowDirection><uom>")
    gateway.send_request("POST", "/mup", body)
    for export_w, expected_w in [(-9000, -9000), (-1000, UNKNOWN), (200, 200), (-1000, -1000)]:
        gateway = Gateway(tmp_path, now_s=gateway.now_s + 600)
        gateway.list_controls()
        gateway.send_reading(export_w)
        assert gateway.get_telemetry().net_export_w[0] == expected_w


def test_line_to_line_voltage_of_a_three_phase_inverter_is_not_a_phase_voltage(gateway):
    remove_site_meter(gateway)
    data = {"ACType": 2, "W": 3000, "V": 400, "VL1": 230, "VL2": 241.5, "VL3": 230}
    telemetry = post_py20305_meter(gateway, data)
    assert (telemetry.voltage_mpu[0], telemetry.opposite_voltage_mpu[0]) == (1050, 1000)


def post_power(gateway, export_w, reading_type="", update_s=None):
    update = (
        ""
        if update_s is None
        else f"<lastUpdateTime>{int(update_s + UNIX_OFFSET_S) + 1}</lastUpdateTime>"
    )
    content = (
        f"<mRID>{CLIENT[:30]}00</mRID>{update}<Reading><value>{-export_w}</value></Reading>"
        f"<ReadingType>{reading_type}<uom>38</uom></ReadingType>"
    )
    body = encode_document("MirrorMeterReading", content)
    gateway.send_request("POST", f"/edev/{CLIENT}/mup/01", body)
    return gateway.get_telemetry()


def test_reading_of_all_phases_with_a_neutral_is_read(gateway):
    assert post_power(gateway, 700, "<phase>225</phase>").net_export_w[0] == 700


@pytest.mark.parametrize(
    ("age_s", "expected"), [(0, (700, 1)), (100, (700, 0)), (3600, (UNKNOWN, 0)), (None, (700, 0))]
)
def test_reading_without_a_period_is_dated_by_its_last_update(gateway, age_s, expected):
    telemetry = post_power(gateway, 700, update_s=None if age_s is None else gateway.now_s - age_s)
    assert (telemetry.net_export_w[0], telemetry.settled_sequence[0]) == expected


def test_average_of_an_interval_is_not_combined_with_an_instantaneous_power(gateway):
    gateway.add_meter("0B", DEVICE_ROLE)
    gateway.send_powers("0B", 1000)
    telemetry = post_power(gateway, 700, "<intervalLength>300</intervalLength>", gateway.now_s)
    assert (telemetry.net_export_w[0], telemetry.load_w[0]) == (700, UNKNOWN)


def post_average(gateway, export_w, elapsed_s=300):
    """Return the epoch, the net export and the change of the counters."""
    gateway.now_s += elapsed_s
    gateway.list_controls()
    gateway.send_reading(export_w, encode_period(gateway.now_s, 300))
    telemetry = gateway.get_telemetry()
    return telemetry.counter_epoch[0], int(telemetry.net_export_ws[0]), telemetry.change_ws[0]


def test_averages_are_integrated_through_a_restart_until_one_is_missing(tmp_path, gateway):
    epoch, start_ws, _ = post_average(gateway, 1000)
    assert post_average(gateway, 2000) == (epoch, start_ws + 600_000, 0)
    assert post_average(gateway, 2000, elapsed_s=0) == (epoch, start_ws + 600_000, 0)
    gateway = Gateway(tmp_path, now_s=gateway.now_s)
    assert post_average(gateway, -3000, 299) == (epoch, (start_ws - 300_000) % 2**31, 0)
    assert post_average(gateway, 1000, elapsed_s=600)[0] != epoch


def test_change_is_unknown_in_a_block_and_restarts_after_it(gateway):
    epoch, start_ws, _ = post_average(gateway, 3000)
    gateway.send_lease(2, 4500, block_start_ms=0, block_end_ms=200_000, block_export_limit_w=0)
    gateway.send_response()
    assert post_average(gateway, 1000) == (epoch, start_ws + 300_000, UNKNOWN)
    new_epoch, _, change_ws = post_average(gateway, 3000)
    assert (new_epoch != epoch, change_ws) == (True, 0)


def test_instantaneous_power_has_no_counter(gateway):
    gateway.send_reading(1000)
    assert gateway.get_telemetry().net_export_ws[0] == UNKNOWN


def test_registers_of_the_site_meter_span_a_missed_reading_but_not_a_reset(gateway):
    remove_site_meter(gateway)
    counters = []
    for import_wh, export_wh in [(900_000, 500_000), (900_100, 500_400), (0, 0)]:
        gateway.now_s += 900
        gateway.list_controls()
        data = {"W": -1000, "WhFwd": import_wh, "WhRev": export_wh}
        telemetry = post_py20305_meter(gateway, data, DeviceRole.SITE_METER, **ENCODINGS["net"])
        counters.append((telemetry.counter_epoch[0], telemetry.net_export_ws[0]))
    assert counters[1] == (counters[0][0], counters[0][1] + 300 * 3600)
    assert counters[2][0] != counters[1][0]


def post_reading_set(gateway, imports_w):
    """Post intervals of 60 s, in a set of 300 s that ends now."""
    readings = "".join(
        f"<Reading><value>{import_w}</value><localID>{index:02X}</localID></Reading>"
        for index, import_w in reversed(list(enumerate(imports_w)))
    )
    content = (
        f"<mRID>{CLIENT[:30]}00</mRID><MirrorReadingSet><mRID>01</mRID>"
        f"{encode_period(gateway.now_s, 300)}{readings}</MirrorReadingSet>"
        "<ReadingType><intervalLength>60</intervalLength><uom>38</uom></ReadingType>"
    )
    body = encode_document("MirrorMeterReading", content)
    gateway.send_request("POST", f"/edev/{CLIENT}/mup/01", body)
    gateway.list_controls()
    return gateway.get_telemetry()


def test_intervals_that_fill_a_reading_set_count_as_their_mean(gateway):
    first = post_reading_set(gateway, [-1400] * 4 + [1600])
    gateway.now_s += 300
    second = post_reading_set(gateway, [-1400] * 4 + [1600])
    assert (second.net_export_w[0], second.counter_epoch[0]) == (800, first.counter_epoch[0])
    assert second.net_export_ws[0] - first.net_export_ws[0] == 800 * 300


def test_last_interval_of_a_partial_reading_set_has_its_own_period(gateway):
    telemetry = post_reading_set(gateway, [-1400, 1600])
    assert telemetry.net_export_w[0] == -1600
    assert telemetry.reading_age_ms[0] == pytest.approx(180_000, abs=1000)


@pytest.mark.parametrize(
    ("export_w", "expected_w"), [(-60_000, -60_000), (-120_000, 0), (5500, 5500), (30_000, 0)]
)
def test_reading_that_a_head_would_discard_is_in_no_sum(gateway, export_w, expected_w):
    gateway.send_register(0, 2, possible_load_w=np.int32([80_000] * 3))
    gateway.send_reading(export_w)
    register = ShardRegister(gateway.register, gateway.homes, gateway.now_s)
    reading = ShardReport(register, gateway.homes, gateway.now_s).build_meter_reading(None)
    assert (reading.net_export_w[0], reading.home_count[0]) == (expected_w, bool(expected_w))
