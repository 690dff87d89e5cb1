import pytest

from cellvpp.gateways.csip_aus.access import ClientAccess
from cellvpp.gateways.csip_aus.errors import RequestError
from cellvpp.gateways.csip_aus.homes import HomeTable
from cellvpp.gateways.csip_aus.uplink import Uplink
from cellvpp.protocol.model_frames import ShardList
from checks.harness.csip_aus import CLIENT, OTHER_CLIENT, Gateway, create_register, encode_device

DEVICE = "C" * 40


@pytest.mark.parametrize("shard", [0, 1], ids=["same shard", "emptied shard"])
def test_home_that_the_active_model_lacks_is_refused(tmp_path, shard):
    gateway = Gateway(tmp_path)
    gateway.registry.access[DEVICE] = ClientAccess(False, {"000002"})
    gateway.get_telemetry()

    gateway.header = 0, shard, 2
    register = create_register(gateway.header, ["000000", "000001"])
    gateway.uplink.receive_frame(0, register, gateway.now_s)
    for _ in range(3):
        gateway.get_telemetry()
        assert gateway.homes.index_by_name["000000"] == 0
        gateway.now_s += 4

    with pytest.raises(RequestError, match="no polled home '000002'"):
        gateway.send_request("POST", "/edev", encode_device(DEVICE), DEVICE)
    assert ">000000<" in gateway.send_request("GET", f"/edev/{CLIENT}/cp")


def test_shard_that_still_polls_in_the_old_model_keeps_its_homes(tmp_path):
    gateway = Gateway(tmp_path)
    old_header, new_header = gateway.header, (0, 1, 2)
    gateway.uplink.receive_frame(0, create_register(new_header, ["other"]), gateway.now_s)

    for _ in range(5):
        for gateway.header in old_header, new_header:
            gateway.get_telemetry()
        gateway.now_s += 4

    assert gateway.homes.index_by_name.keys() == {"000000", "000001", "000002", "other"}


def test_device_that_chose_its_home_stays_there_while_that_row_is_invalid(tmp_path):
    gateway, path = Gateway(tmp_path, home_count=4), f"/edev/{DEVICE}/cp"
    both = gateway.registry.access[DEVICE] = ClientAccess(False, {"000002", "000003"})
    gateway.send_request("POST", "/edev", encode_device(DEVICE), DEVICE)
    gateway.registry.set_home(gateway.registry.devices[DEVICE][DEVICE], "000002")

    gateway.registry.access[DEVICE] = ClientAccess(False, {"000003"})
    with pytest.raises(RequestError, match="no longer has access"):
        gateway.send_request("GET", f"/edev/{DEVICE}/derc", client=DEVICE)
    gateway.registry.access[DEVICE] = both
    gateway.send_request("GET", f"/edev/{DEVICE}/derc", client=DEVICE)

    assert ">000002<" in gateway.send_request("GET", path, client=DEVICE)


@pytest.mark.parametrize("has_restarted", [False, True])
def test_registered_client_of_a_home_in_no_register_is_served_a_default_without_power(
    tmp_path, has_restarted
):
    """A restore can lose the model that added the home, and then no ledger charges its default."""
    gateway = Gateway(tmp_path, (OTHER_CLIENT, CLIENT))
    gateway.send_lease(1, export_w=4000, default_export_w=1500, default_import_w=1500)
    assert gateway.get_default().DERControlBase_.opModExpLimW.value == 1500

    if has_restarted:
        gateway = Gateway(tmp_path, (OTHER_CLIENT, CLIENT), gateway.now_s, home_count=1)
    gateway.header = 0, 0, 60_000_000
    gateway.uplink.receive_frame(0, create_register(gateway.header, ["000000"]), gateway.now_s)
    for _ in range(3):
        gateway.get_telemetry()
        gateway.now_s += 4

    base = gateway.get_default().DERControlBase_
    assert [base.opModExpLimW.value, base.opModImpLimW.value, base.opModGenLimW.value] == [0] * 3
    assert not gateway.list_controls()


@pytest.mark.parametrize(
    ("version", "shard_ids", "expected_w"),
    [(60_000_000, [], 0), (60_000_000, [0], 1500), (0, [], 1500)],
)
def test_gateway_that_a_later_model_does_not_use_lowers_its_defaults(
    tmp_path, version, shard_ids, expected_w
):
    gateway = Gateway(tmp_path)
    gateway.send_lease(1, export_w=4000, default_export_w=1500)
    gateway.now_s += 12

    gateway.uplink.receive_shard_list(ShardList(version, shard_ids), gateway.now_s)

    assert gateway.get_default().DERControlBase_.opModExpLimW.value == expected_w


def test_restarted_gateway_without_a_home_starts_to_serve():
    homes = HomeTable()
    uplink = Uplink(homes, boot_id=1)

    uplink.receive_shard_list(ShardList(2, [0]), 0.0)
    assert not homes.has_terms
    uplink.receive_shard_list(ShardList(2, []), 0.0)
    assert homes.has_terms
