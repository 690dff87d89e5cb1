import asyncio
import json
import subprocess
import sys
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest

from cellvpp.deployment.provisioning import get_host_directory
from cellvpp.protocol.gateway_frames import LEASED, OFFLINE, ChangeNotice
from cellvpp.runtime.transport.framing import encode_frames
from checks.harness.live_cluster import LiveCluster
from checks.harness.processes import block_until, run_async
from examples import gateway

TARGET_MW = -0.01


class ScriptedHead:
    """Sends decoded frames to the example, for homes with 10 kW of solar in one cell."""

    def __init__(self, directory, home_ids):
        self.store, self.replies = gateway.HomeStore(directory / "homes"), {}
        self._shard, self.version = gateway.Shard(self.store), 0
        self.change_model(home_ids)

    def send_frame(self, frame_type, **fields):
        header = {"type": frame_type, "gateway": 0, "shard": 0, "model_version": self.version}
        self._shard.handle_frame(header | fields, self._record_reply)

    def change_model(self, home_ids):
        self.version, count = self.version + 1, len(home_ids)
        self.send_frame("Poll")
        assert self.replies["type"] == "RegisterRequest"
        self.send_frame(
            "HomeRegister",
            home_ids=home_ids,
            cell_ids=[0],
            home_counts=[count],
            names=b"a" * count,
            name_lengths=[1] * count,
            solar_w=[10_000] * count,
            **{name: [0] * count for name in ("lease_class", "battery_w", "ev_charger_w")},
        )
        self.send_frame("Poll")

    def send_envelopes(self, lease_id, export_limit_w, **fields):
        limits_w = {"export_limit_w": export_limit_w, "import_limit_w": [0] * len(export_limit_w)}
        lease = {"token": self.replies["token"], "lease_id": lease_id, "duration_s": [12.0]}
        self.send_frame("Envelopes", **lease | limits_w | fields)
        return self.list_exports_w()

    def list_exports_w(self):
        return [home.total_w - home.load_w for home in self.store.homes.values()]

    def _record_reply(self, frame_type, **fields):
        payload = msgspec.msgpack.encode({"type": frame_type, **fields})
        self.replies |= msgspec.msgpack.decode(payload, ext_hook=gateway.decode_array)


def test_two_gateways_of_one_shard_deliver_a_dispatch_and_speak_only_for_their_cells(tmp_path):
    with LiveCluster(tmp_path) as cluster:
        ranges = [{"first_cell": cell, "cell_count": 1} for cell in range(2)]
        hosts = [cluster.create_host(name) for name in "abc"]
        hosts.append(cluster.create_host("field", nodes=0, gateways=ranges))
        cluster.initialise_cluster({"grid": {"homes": 80, "cells": 2, "feeders": 1}}, hosts)
        cluster.start_hosts(*"abc")
        for manifest in get_host_directory(cluster.operator, "field").path.glob("gateway-*.json"):
            assert manifest.stat().st_mode & 0o077 == 0
            command = [sys.executable, gateway.__file__, manifest]
            cluster.callback(cluster.enter_context(subprocess.Popen(command)).kill)
        cluster.wait_until_ready()

        report = cluster.call_api(lambda client: client.post_target(TARGET_MW))
        assert report.delivered_mw == pytest.approx(TARGET_MW, rel=0.02)

        def get_metered_mw():
            return cluster.call_api(lambda client: client.get_report(report.sequence)).metered_mw

        block_until(get_metered_mw, 0.25)
        assert get_metered_mw() == pytest.approx(TARGET_MW, rel=0.02)

        final = cluster.call_api(lambda client: client.wait_for_final(report.sequence))
        assert final.final_mw == pytest.approx(TARGET_MW, rel=0.25)  # of which latency takes a part
        assert final.final_range_mw[0] < final.final_mw != final.expected_mw

        head = cluster.call_api(lambda client: client.get_cell(1)).head
        cluster.send_until_closed(
            head, encode_frames([ChangeNotice(1, 0, 1, np.ones(1, np.int32))])
        )
        block_until(lambda: "ProtocolError" in cluster.read_log("abc"[head]))


def test_gateway_of_two_resources_gives_each_a_measured_final_value(tmp_path):
    with LiveCluster(tmp_path) as cluster:
        hosts = [cluster.create_host(name) for name in "abc"]
        ranges = [{"first_cell": 0, "cell_count": 9}]
        hosts.append(cluster.create_host("field", nodes=0, gateways=ranges))
        cluster.initialise_cluster({"grid": {"homes": 180, "cells": 9, "feeders": 9}}, hosts)
        cluster.start_hosts(*"abc")
        [manifest] = get_host_directory(cluster.operator, "field").path.glob("gateway-*.json")
        command = [sys.executable, gateway.__file__, manifest]
        cluster.callback(cluster.enter_context(subprocess.Popen(command)).kill)
        cluster.wait_until_ready()
        cluster.call_api(lambda client: client.set_resource("north", [0, 2, 4, 6, 8]))

        report = cluster.call_api(lambda client: client.post_target(TARGET_MW, resource="north"))

        final = cluster.call_api(lambda client: client.wait_for_final(report.sequence))
        assert final.final_end_mw == pytest.approx(TARGET_MW, rel=0.05)


def test_series_covers_a_minute_of_fast_setpoints(tmp_path, monkeypatch):
    times_s = [100.0]
    monkeypatch.setattr(gateway, "read_clock_s", lambda: times_s[-1])
    head = ScriptedHead(tmp_path, [7])
    for sequence in range(1, 3000):
        times_s.append(100 + sequence / 40)
        lease = {"token": head.replies["token"], "lease_id": [1, sequence], "duration_s": 12.0}
        head.send_frame("Setpoints", **lease, meter_after_s=3.6, addressed=[1], change_w=[-1000])
    head.send_frame("Poll")
    assert head.replies["change_series"][0][0] < times_s[-1] - 59


def test_home_refuses_old_leases_and_falls_to_its_stored_default(tmp_path, monkeypatch):
    times_s = [100.0]
    monkeypatch.setattr(gateway, "read_clock_s", lambda: times_s[-1])
    head = ScriptedHead(tmp_path, [7])
    boot_id, token_s = head.replies["token"]
    times_s.append(110.0)
    assert head.send_envelopes([9, 9], [6000], token=[boot_id + 1, token_s]) == [0]
    defaults_w = {"default_export_w": [1500], "default_import_w": [0]}
    assert head.send_envelopes([2, 1], [4000], **defaults_w) == [4000]
    assert head.send_envelopes([1, 7], [6000], **defaults_w | {"default_export_w": [9]}) == [4000]
    times_s.append(112.0)
    head.store.homes[7].control_devices()
    assert head.list_exports_w() == [1500]
    restarted = ScriptedHead(tmp_path, [7])
    assert restarted.list_exports_w() == restarted.replies["default_export_w"] == [1500]


def test_home_keeps_its_lease_in_a_new_model_version(tmp_path):
    head = ScriptedHead(tmp_path, [7])
    head.send_envelopes([2, 5], [4000])
    head.change_model([9, 7])
    assert (head.replies["model_version"], head.replies["settled_sequence"]) == (2, [0, 5])
    assert head.list_exports_w() == [4000, 0]


@pytest.mark.parametrize("has_restarted", [False, True])
def test_home_that_a_restored_model_lacks_gets_a_default_that_needs_no_charge(
    tmp_path, monkeypatch, has_restarted
):
    head = ScriptedHead(tmp_path, [7, 8])
    head.send_envelopes([2, 5], [4000] * 2, default_export_w=[1500] * 2, default_import_w=[900] * 2)
    if has_restarted:
        head.store = gateway.HomeStore(tmp_path / "homes")
        head._shard = gateway.Shard(head.store)

    head.change_model([7])

    stored_homes = gateway.HomeStore(tmp_path / "homes").homes
    assert [home.default_limits_w for home in stored_homes.values()] == [(1500, 900), (0, 0)]
    monkeypatch.setattr(gateway, "read_clock_s", lambda: head.replies["token"][1] + 13)
    for home in head.store.homes.values():
        home.control_devices()
    assert head.list_exports_w() == [1500, 0]


def test_poll_of_an_earlier_version_resets_no_default(tmp_path):
    head = ScriptedHead(tmp_path, [7])
    head.change_model([7, 8])
    head.send_envelopes([2, 5], [4000] * 2, default_export_w=[1500] * 2, default_import_w=[0] * 2)
    head.send_frame("Poll", model_version=1)
    assert head.replies["model_version"] == 1
    assert head.store.homes[8].default_limits_w == (1500, 0)


def test_home_moves_only_to_the_shard_of_a_newer_model_version(tmp_path):
    head = ScriptedHead(tmp_path, [7])
    head.send_envelopes([5, 5], [4000])
    assert head.send_envelopes([6, 1], [3000], shard=1) == [4000]
    head.change_model([7])
    assert head.send_envelopes([1, 1], [2000], shard=1) == [2000]
    assert head.send_envelopes([5, 6], [4000], model_version=1) == [2000]


def raise_timeout(_powers_w):
    raise TimeoutError


@pytest.mark.parametrize(
    ("write_devices", "expected_w", "expected_status"),
    [
        pytest.param(lambda _: None, 0, LEASED, id="not-moved-yet"),
        pytest.param(lambda _: {"solar": 7000}, -1000, LEASED, id="accepted-in-part"),
        pytest.param(raise_timeout, None, OFFLINE, id="unreachable"),
    ],
)
def test_home_confirms_what_its_devices_accepted(
    tmp_path, write_devices, expected_w, expected_status
):
    head = ScriptedHead(tmp_path, [0, 1])
    head.send_envelopes([1, 1], [10_000] * 2, duration_s=[60.0])
    head.store.homes[0].write_devices = write_devices
    lease = {"token": head.replies["token"], "lease_id": [1, 1], "duration_s": 60.0}
    head.send_frame("Setpoints", addressed=[1], change_w=[-3000] * 2, meter_after_s=60.0, **lease)
    head.send_frame("Poll")
    assert head.replies["confirmed_w"] == [expected_w, -3000]
    assert head.replies["status"] == [expected_status, LEASED]
    assert head.replies["settled_sequence"] == [expected_status == LEASED, 1]


@run_async
async def test_restarted_gateway_dials_announced_nodes_unless_revoked(tmp_path, monkeypatch):
    nodes = [{"id": node_id, "address": "127.0.0.1", "port": 7400} for node_id in range(3)]
    manifest_path, dialled_ids = tmp_path / "gateway-0.json", []

    async def record_dial(_gateway, node_id):
        dialled_ids.append(node_id)

    async def run_gateway(announced_nodes, revoked_ids):
        manifest = {"gateway_id": 0, "cell_count": 1, "homes": [], "nodes": nodes[:1]}
        manifest_path.write_text(json.dumps(manifest | {"revoked_nodes": revoked_ids}))
        dialled_ids.clear()
        instance = gateway.Gateway(manifest_path)
        task = asyncio.create_task(instance.run())
        await asyncio.sleep(0)
        for node in announced_nodes:
            instance.handle_announcement({"type": "NodeAddress", **node})
        await asyncio.sleep(0)
        task.cancel()
        await asyncio.wait([task])
        return sorted(dialled_ids)

    monkeypatch.setattr(gateway, "ssl", Mock())
    monkeypatch.setattr(gateway.Gateway, "_maintain_connection", record_dial)
    assert await run_gateway(nodes[1:], revoked_ids=[]) == [0, 1, 2]
    assert await run_gateway(nodes[1:2], revoked_ids=[1]) == [0, 2]


def test_counters_integrate_a_home_and_restart_after_it_was_unreachable(tmp_path, monkeypatch):
    times_s = [100.0]
    monkeypatch.setattr(gateway, "read_clock_s", lambda: times_s[-1])
    head = ScriptedHead(tmp_path, [7])
    head.send_envelopes([1, 1], [4000])
    lease = {"token": head.replies["token"], "lease_id": [1, 1], "duration_s": 12.0}
    head.send_frame("Setpoints", **lease, meter_after_s=3.6, addressed=[1], change_w=[-1000])
    home = head.store.homes[7]
    times_s.append(102.0)
    home.control_devices()
    head.send_frame("Poll", needs_home_readings=True)
    counters_ws = [head.replies[name] for name in gateway.COUNTERS]
    assert counters_ws == [[6000], [2**31 - 2000], [2000]]

    epoch, home.write_devices = head.replies["counter_epoch"], raise_timeout
    home.control_devices()
    head.send_frame("Poll", needs_home_readings=True)
    assert head.replies["counter_epoch"] != epoch


def test_home_keeps_its_settled_id_through_a_lapse(tmp_path, monkeypatch):
    times_s = [100.0]
    monkeypatch.setattr(gateway, "read_clock_s", lambda: times_s[-1])
    head = ScriptedHead(tmp_path, [7])
    head.send_envelopes([2, 5], [4000])
    head.send_frame("Poll")
    times_s.append(120.0)
    head.store.homes[7].control_devices()

    head.send_frame("Poll")

    assert (head.replies["status"], head.replies["settled_sequence"]) == ([gateway.LAPSED], [5])
