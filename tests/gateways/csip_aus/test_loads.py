"""What is reported for each state of a home's site meter and device meter."""

import numpy as np
import pytest

from cellvpp.gateways.csip_aus.reports import ShardRegister, ShardReport
from cellvpp.numerics.arrays import UNKNOWN
from checks.harness.csip_aus import (
    CLIENT,
    DEVICE_ROLE,
    SITE_ROLE,
    Gateway,
    create_register,
    encode_document,
)

SOLAR_W, LOAD_W = 4000, 3000
SKEW_S = 6


class Home:
    """A meter is "present", "old" (of an earlier period), "silent" or "absent"."""

    def __init__(self, directory, site="present", device="present", export_limit_w=1500):
        self.gateway = gateway = Gateway(directory)
        self.states = {"01": site, "0B": device}
        self.export_limit_w, self.load_w, self.power_w = export_limit_w, LOAD_W, 0
        gateway.add_meter("0B", DEVICE_ROLE)
        for mrid, state in self.states.items():
            if state == "absent":
                gateway.send_request("DELETE", f"/edev/{CLIENT}/mup/{mrid}")
        gateway.get_default()
        self.run_polls(posting_states=("present", "silent"))
        self.run_polls()

    def run_polls(self, count=3, posting_states=("present",)):
        gateway = self.gateway
        for _ in range(count):
            gateway.send_lease(int(gateway.now_s), self.export_limit_w)
            gateway.send_response()
            self.power_w = min(SOLAR_W, self.export_limit_w + self.load_w)
            gateway.now_s += 300 - SKEW_S
            self.send_readings(("old",))
            gateway.now_s += SKEW_S
            self.send_readings(posting_states)
            gateway.get_telemetry()

    def send_readings(self, states):
        if self.states["01"] in states:
            self.gateway.send_reading(self.power_w - self.load_w)
        if self.states["0B"] in states:
            self.gateway.send_powers("0B", self.power_w)

    def get_baseline_w(self):
        """Return the solar power without a block and the load, as a head computes them."""
        telemetry = self.gateway.get_telemetry()
        load_w = max(telemetry.load_w[0], telemetry.estimated_load_w[0], 0)
        return min(telemetry.preferred_w[0], self.export_limit_w + load_w), load_w

    def get_meter_reading(self):
        gateway = self.gateway
        frame = create_register(gateway.header, ["000000"])
        report = ShardReport(
            ShardRegister(frame, gateway.homes, gateway.now_s), gateway.homes, gateway.now_s
        )
        reading = report.build_meter_reading(1)
        names = ("change_w", "net_export_w", "home_count", "estimated_home_count")
        return tuple(getattr(reading, name)[0] for name in names)


# The columns after the states: the load that leases may use, the baseline's solar power and load,
# whether the home offers, and the metered net export with its two home counts.
CASES = [
    ("present", "present", 3000, (4000, 3000), True, (1000, 1, 0)),
    ("present", "old", UNKNOWN, (4000, 3000), True, (1000, 1, 0)),
    ("present", "silent", UNKNOWN, (4000, 3000), False, (1000, 1, 0)),
    ("present", "absent", UNKNOWN, (1000, 0), False, (1000, 1, 0)),
    ("old", "present", UNKNOWN, (4000, 3000), True, (1000, 1, 0)),
    ("old", "old", 3000, (4000, 3000), True, (1000, 1, 0)),
    ("old", "silent", UNKNOWN, (4000, 3000), False, (1000, 1, 0)),
    ("old", "absent", UNKNOWN, (1000, 0), False, (1000, 1, 0)),
    ("silent", "present", UNKNOWN, (4000, 3000), True, (1000, 1, 1)),
    ("silent", "old", UNKNOWN, (4000, 3000), True, (1000, 1, 1)),
    # Without a site meter, the load is the least that explains the reading.
    ("absent", "present", UNKNOWN, (4000, 2500), True, (1500, 1, 1)),
    ("absent", "old", UNKNOWN, (4000, 2500), True, (1500, 1, 1)),
    # Without a reading, the home asks for its rating, which only a head can correct.
    ("silent", "silent", UNKNOWN, (4500, 3000), False, (0, 0, 0)),
    ("silent", "absent", UNKNOWN, (1500, 0), False, (0, 0, 0)),
    ("absent", "silent", UNKNOWN, (1500, 0), False, (0, 0, 0)),
    ("absent", "absent", UNKNOWN, (1500, 0), False, (0, 0, 0)),
]


@pytest.mark.parametrize(("site", "device", "load_w", "baseline_w", "is_offered", "metered"), CASES)
def test_home_is_reported_by_the_state_of_its_meters(
    tmp_path, site, device, load_w, baseline_w, is_offered, metered
):
    home = Home(tmp_path, site, device)
    telemetry = home.gateway.get_telemetry()

    assert (telemetry.load_w[0], telemetry.minimum_w[0] == 0) == (load_w, is_offered)
    assert home.get_baseline_w() == baseline_w
    assert home.get_meter_reading() == (0, *metered)


@pytest.mark.parametrize("load_w", [500, 3500])
@pytest.mark.parametrize("export_limit_w", [500, 1500, 5000])
@pytest.mark.parametrize("site", ["old", "silent", "absent"])
def test_baseline_is_the_device_reading_after_the_load_changes(
    tmp_path, site, export_limit_w, load_w
):
    home = Home(tmp_path, site, export_limit_w=export_limit_w)
    home.load_w = load_w
    home.run_polls()
    assert home.get_baseline_w()[0] == home.power_w


@pytest.mark.parametrize("device", ["old", "silent", "absent"])
def test_baseline_is_the_site_reading_of_an_importing_home(tmp_path, device):
    home = Home(tmp_path, device=device)
    home.load_w = 9000
    home.run_polls()
    solar_w, load_w = home.get_baseline_w()
    assert solar_w - load_w == SOLAR_W - 9000


def test_readings_before_and_after_a_new_limit_give_no_load(tmp_path):
    home = Home(tmp_path, site="old")
    home.gateway.now_s += 100
    home.gateway.send_reading(SOLAR_W - LOAD_W)
    home.gateway.now_s += 1
    home.gateway.send_lease(9999, -1)
    home.gateway.send_response()
    home.gateway.now_s += SKEW_S
    home.gateway.send_powers("0B", 0)
    assert home.get_baseline_w()[1] == LOAD_W


@pytest.mark.parametrize("silent_id", ["01", "0B"])
def test_last_sample_of_a_silent_meter_does_not_expire_the_other_reading(tmp_path, silent_id):
    home = Home(tmp_path)
    home.states[silent_id] = "silent"
    for _ in range(2):
        home.gateway.send_lease(int(home.gateway.now_s), home.export_limit_w)
        home.gateway.send_response()
        home.gateway.now_s += 299.9
        home.send_readings(["present"])
    home.gateway.now_s += 1
    assert home.get_meter_reading()[1:3] == (SOLAR_W - LOAD_W, 1)


def test_last_load_survives_a_restart(tmp_path):
    home = Home(tmp_path, site="silent")
    home.gateway = Gateway(tmp_path, now_s=home.gateway.now_s)
    home.run_polls()
    assert home.get_baseline_w() == (SOLAR_W, LOAD_W)


def test_estimated_load_leaves_room_for_the_charging_that_is_read(tmp_path):
    gateway = Gateway(tmp_path, home_count=2)
    gateway.send_register(0, 2, solar_w=np.int32([0, 0]), ev_charger_w=np.int32([3600, 0]))
    gateway.add_meter("0B", DEVICE_ROLE)
    gateway.send_reading(-1500)
    gateway.send_powers("0B", -500)
    for _ in range(3):
        gateway.send_lease(int(gateway.now_s), export_w=0)  # and an import limit of 1,500 W
        gateway.send_response()
        gateway.now_s += 300
        gateway.send_powers("0B", -1200)
    assert gateway.get_telemetry().estimated_load_w[0] == 300


@pytest.mark.parametrize(
    ("qualifier", "expected_w"), [(0, 40), (2, 40), (12, 40), *((q, 1000) for q in (8, 9, 29, 30))]
)
def test_only_plain_and_average_readings_are_powers(tmp_path, qualifier, expected_w):
    gateway = Home(tmp_path).gateway
    content = (
        "<mRID>EE</mRID><Reading><value>-40</value></Reading>"
        f"<ReadingType><dataQualifier>{qualifier}</dataQualifier><uom>38</uom></ReadingType>"
    )
    body = encode_document("MirrorMeterReading", content)
    gateway.send_request("POST", f"/edev/{CLIENT}/mup/01", body)
    assert gateway.get_telemetry().net_export_w[0] == expected_w


def test_lower_export_limit_does_not_turn_an_earlier_reading_into_load(tmp_path):
    home = Home(tmp_path, site="absent", export_limit_w=5000)
    gateway = home.gateway
    for limit_w in (3000, 1500):  # both controls start before the next reading
        gateway.send_lease(int(gateway.now_s), limit_w)
        gateway.send_response()
        assert gateway.get_telemetry().estimated_load_w[0] == 0
        gateway.now_s += 100
    home.export_limit_w, home.load_w = 1500, 0
    home.run_polls()
    assert home.get_baseline_w() == (1500, 0)


def test_lapse_and_lower_default_do_not_turn_an_earlier_reading_into_load(tmp_path):
    gateway = Home(tmp_path, site="absent", export_limit_w=5000).gateway
    gateway.send_lease(9999, 5000, duration_s=100, default_export_w=4000)
    gateway.get_default()
    gateway.send_response()
    gateway.now_s += 99
    gateway.send_powers("0B", 4500)
    gateway.now_s += 2
    assert gateway.get_telemetry().estimated_load_w[0] == 0
    gateway.now_s += 200
    gateway.send_powers("0B", 4000)
    gateway.send_lease(10_000, 5000, default_export_w=500)
    gateway.get_default()
    gateway.list_controls()
    telemetry = gateway.get_telemetry()
    assert (telemetry.default_export_w[0], telemetry.estimated_load_w[0]) == (500, 0)


def test_export_limit_that_falls_at_every_poll_still_bounds_the_load(tmp_path):
    home = Home(tmp_path, site="absent", export_limit_w=5000)
    for home.export_limit_w in range(1500, 1480, -1):
        home.run_polls(1)
    home.gateway = Gateway(tmp_path, now_s=home.gateway.now_s)
    assert home.gateway.get_telemetry().estimated_load_w[0] == pytest.approx(SOLAR_W - 1481, abs=2)


def test_lower_import_limit_does_not_erase_the_load_with_an_earlier_reading(tmp_path):
    gateway = Gateway(tmp_path, home_count=2)
    gateway.send_register(0, 2, solar_w=np.int32([0, 0]), ev_charger_w=np.int32([3600, 0]))
    gateway.add_meter("0B", DEVICE_ROLE)
    gateway.send_reading(-1500)
    gateway.send_powers("0B", -500)
    for _ in range(3):
        gateway.send_lease(int(gateway.now_s), export_w=0)  # and an import limit of 1,500 W
        gateway.send_response()
        gateway.now_s += 300
        gateway.send_powers("0B", -500)
    gateway.homes.rows["limits_w"][0, 1] = 1100
    gateway.send_response()
    assert gateway.get_telemetry().estimated_load_w[0] == 1000


def test_load_change_without_a_site_reading_is_never_reported_as_measured(tmp_path):
    """The two homes send the same messages, so their net exports cannot be told apart."""
    messages, true_exports_w = [], set()
    for load_w in (LOAD_W, LOAD_W - 2000):
        (directory := tmp_path / str(load_w)).mkdir()
        home = Home(directory, site="silent", export_limit_w=5000)
        home.load_w = load_w
        home.run_polls()
        messages.append(home.power_w)
        true_exports_w.add(home.power_w - load_w)

        telemetry = home.gateway.get_telemetry()
        assert telemetry.net_export_w[0] == telemetry.load_w[0] == UNKNOWN
        assert home.get_meter_reading()[2:] == (1, 1)
    assert (messages, true_exports_w) == ([SOLAR_W] * 2, {1000, 3000})


@pytest.mark.parametrize(
    ("flags", "expected_load_w"), [("0001", SOLAR_W), ("0010", UNKNOWN), ("40", UNKNOWN)]
)
def test_questionable_or_forecast_reading_is_no_measurement(tmp_path, flags, expected_load_w):
    gateway = Home(tmp_path).gateway
    reading = (
        f"<MirrorMeterReading><mRID>00</mRID><Reading><qualityFlags>{flags}</qualityFlags>"
        "<value>0</value></Reading></MirrorMeterReading>"
    )
    gateway.send_request("DELETE", f"/edev/{CLIENT}/mup/01")
    gateway.add_meter("0C", SITE_ROLE)
    for _ in range(3):
        gateway.now_s += 300
        gateway.send_lease(int(gateway.now_s), 5000)
        gateway.send_response()
        body = encode_document("MirrorMeterReadingList", reading)
        gateway.send_request("POST", f"/edev/{CLIENT}/mup/0C", body)
        gateway.send_powers("0B", SOLAR_W)

    assert gateway.get_telemetry().load_w[0] == expected_load_w
