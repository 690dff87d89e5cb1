import pytest

from checks.harness.csip_aus import CLIENT, DEVICE_ROLE, SITE_ROLE, Gateway, encode_document

PHASE_CODES = (129, 65, 33)


def post_voltages(gateway, mrid, role_flags, voltages_v, phase_codes=PHASE_CODES):
    readings = "".join(
        f"<MirrorMeterReading><mRID>{mrid}{phase:04}</mRID><Reading><value>{voltage_v}</value>"
        f"</Reading><ReadingType><phase>{phase}</phase><uom>29</uom></ReadingType>"
        "</MirrorMeterReading>"
        for phase, voltage_v in zip(phase_codes, voltages_v, strict=False)
    )
    content = (
        f"<mRID>{mrid}</mRID><roleFlags>{role_flags}</roleFlags>"
        "<serviceCategoryKind>0</serviceCategoryKind><status>1</status>"
        f"<deviceLFDI>{CLIENT}</deviceLFDI>{readings}"
    )
    gateway.send_request("POST", "/mup", encode_document("MirrorUsagePoint", content))


@pytest.mark.parametrize(
    ("site_v", "device_v", "expected_mpu"),
    [
        ([207, 230, 230], [], (900, 1000)),
        ([230, 253, 230], [], (1100, 1000)),
        ([207, 0, 2], [], (900, 900)),
        ([230], [253], (1000, 1000)),
        ([230], [253, 207], (900, 1000)),
        ([0], [253], (1100, 1100)),
    ],
    ids=["low", "high", "unconnected", "site first", "device's other phase", "failed site"],
)
def test_both_extremes_of_the_phases_are_reported(tmp_path, site_v, device_v, expected_mpu):
    gateway = Gateway(tmp_path)
    gateway.list_controls()
    post_voltages(gateway, "0A", SITE_ROLE, site_v)
    post_voltages(gateway, "0B", DEVICE_ROLE, device_v)

    telemetry = gateway.get_telemetry()
    assert (telemetry.voltage_mpu[0], telemetry.opposite_voltage_mpu[0]) == expected_mpu


@pytest.mark.parametrize("device_v", [256, 415])
def test_device_voltage_without_a_phase_is_ignored_beside_the_site_phases(tmp_path, device_v):
    gateway = Gateway(tmp_path)
    gateway.list_controls()
    post_voltages(gateway, "0A", SITE_ROLE, [230] * 3)
    post_voltages(gateway, "0B", DEVICE_ROLE, [device_v], phase_codes=[0])
    assert gateway.get_telemetry().voltage_mpu[0] == 1000
