import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from cellvpp.gateways.csip_aus.registry import Registry
from cellvpp.numerics.arrays import UNKNOWN
from cellvpp.protocol.gateway_frames import LAPSED, LEASED, OFFLINE
from checks.harness.csip_aus import CLIENT, OTHER_CLIENT, TERMS, Gateway


def list_copied_homes(directory):
    path = shutil.copy(directory / "registrations.sqlite", directory / "copy.sqlite")
    with closing(Registry(path, {}, 0)) as registry:
        return {
            name: list(device.registration.usage_points)
            for name, device in registry.devices_by_home.items()
        }


def test_copy_of_the_database_file_alone_has_every_confirmed_change(tmp_path):
    gateway = Gateway(tmp_path)
    assert list_copied_homes(tmp_path) == {"000000": ["01"], "000001": ["01"]}

    gateway.send_request("DELETE", f"/edev/{OTHER_CLIENT}", client=OTHER_CLIENT)
    assert list_copied_homes(tmp_path) == {"000000": ["01"]}


@pytest.mark.parametrize("is_upgrade", [False, True])
def test_only_the_owner_can_read_the_database(tmp_path, is_upgrade):
    gateways = [Gateway(tmp_path, [CLIENT])]
    if is_upgrade:
        for path in tmp_path.iterdir():
            path.chmod(0o644)
        gateways.append(Gateway(tmp_path, [CLIENT]))

    assert [path.stat().st_mode & 0o777 for path in tmp_path.iterdir()] == [0o600] * 3


def test_database_of_release_0_5_0_opens_whole(tmp_path):
    """That release wrote it at 100 s, and misread the second home's generation as -4,000 W."""
    with closing(sqlite3.connect(tmp_path / "registrations.sqlite")) as database:
        database.executescript((Path(__file__).parent / "data/gateway-0.5.0.sql").read_text())

    gateway = Gateway(tmp_path, now_s=110)

    assert list_copied_homes(tmp_path) == {
        "000000": ["01", "0B"],
        "000001": ["01", "0B"],
        "000002": [],
    }
    telemetry = gateway.get_telemetry()
    assert telemetry.status.tolist() == [LEASED, LAPSED, OFFLINE]
    assert (telemetry.export_limit_w[0], telemetry.default_export_w[0]) == (4000, 1500)
    assert (telemetry.fetch_age_ms[0], telemetry.reading_age_ms[0]) == (110_000, 11_000)
    assert telemetry.net_export_w[:2].tolist() == [1000, -5000]
    assert telemetry.load_w[:2].tolist() == [2000, UNKNOWN]

    gateway.set_home_settings(enabled_limits=15)
    gateway.send_lease(2, export_w=3000)
    base = gateway.get_default().DERControlBase_
    assert (base.opModGenLimW.value, base.opModFixedVar.value) == (4600, 0)
    gateway.send_response()
    gateway.now_s += TERMS.settle_s
    gateway.send_powers("0B", 3500)
    assert gateway.send_reading(500) == 2
    assert gateway.get_telemetry().load_w[0] == 3000
