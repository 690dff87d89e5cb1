import asyncio
import json
import subprocess
import sys
from unittest.mock import Mock

import numpy as np
import pytest

from cellvpp.deployment.provisioning import get_host_directory
from cellvpp.protocol.gateway_frames import NO_ANSWER, OFFLINE, ChangeNotice
from cellvpp.runtime.transport.framing import encode_frames
from examples import gateway
from tests.runtime.live_cluster import LiveCluster
from tests.support import block_until, run_async

TARGET_MW = -0.01
SOLAR_HOME = {
    "battery_w": 0,
    "ev_charger_w": 0,
    "solar_w": 10_000,
    "default_export_limit_w": 1500,
    "default_import_limit_w": 0,
}


def test_two_gateways_of_one_shard_deliver_a_dispatch_and_speak_only_for_their_cells(tmp_path):
    with LiveCluster(tmp_path) as cluster:
        ranges = [{"first_cell": cell, "cell_count": 1} for cell in range(2)]
        hosts = [cluster.create_host(name) for name in "abc"]
        hosts.append(cluster.create_host("field", nodes=0, gateways=ranges))
        cluster.initialise_cluster({"grid": {"homes": 80, "cells": 2, "feeders": 1}}, hosts)
        cluster.start_hosts(*"abc")
        for manifest in get_host_directory(cluster.operator, "field").path.glob("gateway-*.json"):
            assert manifest.stat().st_mode & 0o077 == 0  # it names the homes
            command = [sys.executable, gateway.__file__, manifest]
            cluster.callback(cluster.enter_context(subprocess.Popen(command)).kill)
        cluster.wait_until_ready()

        report = cluster.call_api(lambda client: client.post_target(TARGET_MW))
        assert report.delivered_mw == pytest.approx(TARGET_MW, rel=0.02)

        def get_metered_mw():
            return cluster.call_api(lambda client: client.get_report(report.sequence)).metered_mw

        block_until(get_metered_mw, 0.25)
        assert get_metered_mw() == pytest.approx(TARGET_MW, rel=0.02)

        head = cluster.call_api(lambda client: client.get_cell(1)).head
        cluster.send_until_closed(head, encode_frames([ChangeNotice(1, 1, np.ones(1, np.int32))]))
        block_until(lambda: "ProtocolError" in cluster.read_log("abc"[head]))


def test_home_refuses_old_leases_and_falls_to_its_default_at_expiry(monkeypatch):
    times_s, replies = [100.0], []
    monkeypatch.setattr(gateway, "read_clock_s", lambda: times_s[-1])
    cell = gateway.Cell([SOLAR_HOME])
    cell.handle_frame({"type": "Poll"}, lambda _, **fields: replies.append(fields))
    [home], token = cell.homes, replies[0]["token"]

    def offer_envelope(token, lease_id, export_limit_w):
        limits = {"export_limit_w": [export_limit_w], "import_limit_w": [0], "duration_s": [12.0]}
        cell.handle_frame(
            {"type": "Envelopes", "token": token, "lease_id": lease_id} | limits, None
        )
        return home.total_w - home.load_w

    times_s.append(110.0)
    assert offer_envelope([token[0] + 1, token[1]], [9, 9], 6000) == 1500
    assert offer_envelope(token, [2, 1], 4000) == 4000
    assert offer_envelope(token, [1, 7], 6000) == 4000
    times_s.append(112.0)
    cell.control_homes()
    assert home.total_w - home.load_w == 1500


def raise_timeout(_powers_w):
    raise TimeoutError


@pytest.mark.parametrize(
    ("write_devices", "expected_w", "expected_status"),
    [
        pytest.param(lambda _: None, 0, gateway.SETTLED, id="not-moved-yet"),
        pytest.param(lambda _: {"solar": 7000}, -1000, gateway.SETTLED, id="accepted-in-part"),
        pytest.param(raise_timeout, NO_ANSWER, OFFLINE, id="unreachable"),
    ],
)
def test_home_confirms_what_its_devices_accepted(write_devices, expected_w, expected_status):
    cell, replies = gateway.Cell([SOLAR_HOME] * 2), {}

    def send_frame(**frame):
        cell.handle_frame(frame, lambda _, **fields: replies.update(fields))

    send_frame(type="Poll")
    lease = {"token": replies["token"], "lease_id": [1, 1]}
    limits_w = {"export_limit_w": [10_000] * 2, "import_limit_w": [0] * 2}
    send_frame(type="Envelopes", duration_s=[60.0], **lease, **limits_w)
    cell.homes[0].write_devices = write_devices
    timing = {"duration_s": 60.0, "meter_after_s": 60.0}
    send_frame(type="Setpoints", addressed=[1], change_w=[-3000] * 2, **lease, **timing)
    send_frame(type="Poll")
    assert replies["confirmed_w"] == gateway.encode_array(gateway.INT16, [expected_w, -3000])
    expected_statuses = [expected_status, gateway.SETTLED]
    assert replies["status"] == gateway.encode_array(gateway.UINT8, expected_statuses)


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
