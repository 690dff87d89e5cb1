"""What a head sends to a gateway of polled homes, and takes from it."""

import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.numerics.arrays import UNKNOWN
from cellvpp.protocol.gateway_frames import (
    NO_LEASE,
    OFFLINE,
    Envelopes,
    HomeRegister,
    RegisterRequest,
    Telemetry,
)
from cellvpp.protocol.requests import GetHome
from cellvpp.protocol.views import HomeView
from tests.control.cell.polled.test_targets import POLL_INTERVAL_S, start_run
from tests.control.cell.test_validation import alter_frames, set_values, start_cluster
from tests.simulator.virtual.clusters import CELL_GROUP


def test_register_has_the_polled_timing_and_the_nominal_voltages():
    cluster = start_run({0: 0}, 60).cluster
    registers = []
    alter_frames(cluster, HomeRegister, lambda frame: registers.append(frame) or frame)
    alter_frames(
        cluster,
        Telemetry,
        lambda frame: RegisterRequest(frame.gateway, frame.shard, frame.model_version),
    )
    cluster.run_for(9)

    assert registers[0].polled_timing.renewal_s == POLL_INTERVAL_S
    assert registers[0].nominal_voltage_v.tolist() == [230] * 3


def test_poll_that_finds_no_lease_ends_the_fetched_one(monkeypatch):
    calls, store_frame = [], TelemetryStore.store
    monkeypatch.setattr(
        TelemetryStore, "store", lambda *call: calls.append(call) or store_frame(*call)
    )
    start_run({0: 0}, 60).cluster.run_for(20)
    store, gateway, frame, now_s = calls[-1]
    home = np.flatnonzero(frame.fetched_duration_ms > 0)[0]
    assert store.fetched_expiry_s[gateway.home_indices[home]] > now_s + 10

    zeros = np.zeros_like(frame.fetch_age_ms)
    frame = replace(frame, fetch_age_ms=zeros, fetched_duration_ms=zeros)
    for elapsed_s in (1, 5):
        store_frame(store, gateway, frame, now_s + elapsed_s)
        assert store.fetched_expiry_s[gateway.home_indices[home]] == pytest.approx(now_s + 1)


@pytest.mark.parametrize("needs_defaults", [False, True])
def test_defaults_of_offline_homes_are_sent_on_request(needs_defaults):
    cluster, frames = start_run({0: 0}, 60).cluster, []
    alter_frames(
        cluster,
        Telemetry,
        lambda frame: replace(
            frame, status=np.full_like(frame.status, OFFLINE), needs_defaults=needs_defaults
        ),
    )
    alter_frames(cluster, Envelopes, lambda frame: frames.append(frame) or frame)
    cluster.run_for(13)

    assert (frames[-1].export_limit_w == NO_LEASE).all()
    assert (frames[-1].default_export_w is not None) == needs_defaults
    assert not needs_defaults or frames[-1].default_export_w.max() > 0


def test_unknown_load_is_not_shown_as_zero():
    cluster = start_cluster()
    alter_frames(cluster, Telemetry, lambda frame: set_values(frame, 0, load_w=UNKNOWN))
    cluster.run_for(9)

    assert cluster.send_request(GetHome(0), HomeView).load_w is None
    assert cluster.send_request(GetHome(1), HomeView).load_w > 0


def test_no_limit_exceeds_the_installed_power_that_a_ramp_spans():
    cluster, frames = start_run({0: 9, 30: -9}, 60).cluster, []
    alter_frames(cluster, Envelopes, lambda frame: frames.append(frame) or frame)
    cluster.run_for(60)

    span_w = cluster.list_heads(CELL_GROUP)[-1].model.register.installed_w.max(axis=0)
    largest_w = np.max([[each.export_limit_w, each.import_limit_w] for each in frames], (0, 1))
    assert (largest_w - span_w).max() <= 0
