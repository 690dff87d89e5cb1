"""The gateway serves the ledger's default, also to a home that gets no lease."""

import numpy as np
import pytest

from cellvpp.protocol.gateway_frames import NO_LEASE
from checks.harness.csip_aus import CLIENT, TERMS, Gateway


@pytest.fixture
def gateway(tmp_path):
    gateway = Gateway(tmp_path, [CLIENT], home_count=1)
    gateway.send_lease(1, export_w=4000, default_export_w=1500, default_import_w=0)
    gateway.get_default()
    gateway.send_response()
    assert not gateway.get_telemetry().needs_defaults
    return gateway


def get_default_w(gateway):
    return gateway.get_default().DERControlBase_.opModExpLimW.value


def send_round(gateway, sequence, export_w, default_w):
    """Like a head, send the default on request, or if a leased home reports another."""
    telemetry = gateway.get_telemetry()
    is_outdated = export_w != NO_LEASE and telemetry.default_export_w[0] != default_w
    defaults_w = {"default_export_w": default_w} if is_outdated or telemetry.needs_defaults else {}
    gateway.send_lease(sequence, export_w, **defaults_w)


def test_offline_home_is_served_a_default_that_was_lowered_meanwhile(gateway):
    gateway.now_s += 2 * TERMS.renewal_s
    send_round(gateway, 2, NO_LEASE, default_w=0)
    assert get_default_w(gateway) == 0


def test_default_that_is_restored_between_two_polls_is_served(gateway):
    send_round(gateway, 2, 0, default_w=0)
    send_round(gateway, 3, 4000, default_w=1500)
    assert get_default_w(gateway) == 1500


@pytest.mark.parametrize(("defaults_w", "expected_w"), [({"default_export_w": 0}, 0), ({}, 600)])
def test_delayed_lease_replaces_only_an_older_default(gateway, defaults_w, expected_w):
    gateway.send_lease(3, NO_LEASE, **defaults_w)
    gateway.send_lease(2, 1000, default_export_w=600)
    assert get_default_w(gateway) == expected_w


def test_home_that_returns_from_another_gateway_has_no_lease_or_default_until_a_round(gateway):
    gateway.send_lease(2, export_w=3000)
    gateway.send_register(0, 2, home_ids=np.int32([7]), names=b"000007")
    gateway.now_s += TERMS.renewal_s
    gateway.send_register(0, 3)

    assert get_default_w(gateway) == 0
    assert len(gateway.list_controls()) == 1  # that of the first lease
    send_round(gateway, 9, NO_LEASE, default_w=600)
    assert get_default_w(gateway) == 600


def test_model_change_keeps_the_default_and_another_shard_replaces_it(gateway):
    gateway.send_lease(50, export_w=4000, default_export_w=1500)
    gateway.send_register(1, 2)
    assert get_default_w(gateway) == 1500
    gateway.send_lease(1, NO_LEASE)
    gateway.send_lease(2, NO_LEASE, default_export_w=600)
    assert get_default_w(gateway) == 600


def test_jump_of_the_model_version_keeps_the_default(gateway):
    gateway.now_s += 4
    gateway.send_register(0, 60_000_000)
    assert get_default_w(gateway) == 1500
