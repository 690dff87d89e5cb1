import subprocess
import sys

import numpy as np
import pytest

from cellvpp.control.gateway_protocol import ChangeNotice
from cellvpp.runtime.framing import encode_frames
from cellvpp.runtime.provisioning import get_host_directory
from examples import gateway
from tests.runtime.live_cluster import LiveCluster
from tests.support import block_until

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
