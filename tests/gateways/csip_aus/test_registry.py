import shutil
from contextlib import closing

import pytest

from cellvpp.gateways.csip_aus.registry import Registry
from checks.harness.csip_aus import CLIENT, OTHER_CLIENT, Gateway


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
