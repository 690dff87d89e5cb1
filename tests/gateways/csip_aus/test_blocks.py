"""A lease with blocks becomes successive controls, inside its envelope and its duration."""

import random
from itertools import pairwise

import numpy as np
import pytest

from cellvpp.numerics.arrays import UNKNOWN
from cellvpp.protocol.gateway_frames import BLOCK_CONTROL, BLOCK_FIELDS, LAPSED, LEASED
from checks.harness.csip_aus import TERMS, UNIX_OFFSET_S, Gateway

SCHEDULED, ACTIVE, CANCELLED, SUPERSEDED = 0, 1, 2, 4
BLOCK = {"block_start_ms": 100_000, "block_end_ms": 400_000, "block_export_limit_w": 700}


@pytest.fixture
def gateway(tmp_path):
    gateway = Gateway(tmp_path)
    gateway.get_default()
    return gateway


def list_periods(gateway):
    """Return the status, the start and end from now, and the two limits of each control."""
    now = int(gateway.now_s + UNIX_OFFSET_S)
    return [
        (
            control.EventStatus_.currentStatus,
            control.interval.start - now,
            control.interval.start + control.interval.duration - now,
            control.DERControlBase_.opModExpLimW.value,
            control.DERControlBase_.opModImpLimW.value,
        )
        for control in gateway.list_controls()
    ]


def test_two_blocks_are_timed_controls_that_end_with_the_lease(gateway):
    next_block = dict(zip(BLOCK_FIELDS[1], (400_000, 700_000, 9000, 200), strict=False))
    gateway.send_lease(1, export_w=4000, **BLOCK, **next_block)

    assert list_periods(gateway) == [
        (ACTIVE, 0, 100, 4000, 1500),
        (SCHEDULED, 100, 400, 700, 1500),
        (SCHEDULED, 400, 660, 4000, 200),
    ]
    assert [each.DERControlBase_.rampTms for each in gateway.list_controls()] == [100] * 3


def test_no_control_exceeds_its_envelope_or_outlasts_its_block_or_lease(gateway):
    rng = random.Random(1)
    for sequence in range(1, 200):
        gateway.now_s += rng.uniform(76, 400)
        export_w, duration_s = rng.randrange(5000), rng.randrange(2, 660)
        times_ms, terms = sorted(rng.randrange(-300_000, 900_000) for _ in range(4)), {}
        for names, span_ms in zip(BLOCK_FIELDS, (times_ms[:2], times_ms[2:]), strict=True):
            terms |= dict(zip(names, (*span_ms, rng.randrange(5000)), strict=False))
        gateway.send_lease(sequence, export_w, duration_s, **terms)

        periods = [period for period in list_periods(gateway) if period[0] <= ACTIVE]

        assert (periods[0][1], periods[-1][2]) == (0, duration_s)
        assert all(first[2] == second[1] for first, second in pairwise(periods))
        for _, start_s, end_s, limit_w, _ in periods:
            expected_w = [export_w] + [
                terms[limit]
                for start, end, limit, *_ in BLOCK_FIELDS
                if terms[start] / 1000 - 1 <= start_s and end_s <= terms[end] / 1000 + 1
            ]
            assert limit_w == min(expected_w)


def test_cancelled_block_cancels_its_scheduled_control(gateway):
    gateway.send_lease(1, export_w=4000, **BLOCK)
    gateway.send_response()
    gateway.now_s += 80
    gateway.send_lease(2, export_w=4000)

    assert [period[0] for period in list_periods(gateway)] == [
        ACTIVE,
        SUPERSEDED,
        CANCELLED,
        CANCELLED,
    ]
    assert gateway.get_telemetry().block_end_ms is None


def test_served_block_is_reported_without_a_response_and_after_a_restart(tmp_path, gateway):
    gateway.send_lease(1, export_w=4000, **BLOCK)
    assert gateway.get_telemetry().block_end_ms is None
    gateway.list_controls()

    telemetry = Gateway(tmp_path, now_s=gateway.now_s + 49).get_telemetry()

    assert telemetry.block_start_ms.tolist() == [49_400, UNKNOWN, UNKNOWN]
    assert (telemetry.block_end_ms[0], telemetry.block_export_limit_w[0]) == (349_400, 700)
    assert (telemetry.block_import_limit_w[0], telemetry.next_block_end_ms) == (UNKNOWN, None)


@pytest.mark.parametrize(("is_received", "expected_status"), [(True, LEASED), (False, LAPSED)])
def test_lease_continues_only_into_controls_that_were_received(
    gateway, is_received, expected_status
):
    gateway.send_lease(1, export_w=4000, **BLOCK)
    gateway.send_response()
    for index in (1, 2) * is_received:
        gateway.send_response(1, index)
    gateway.now_s += 500
    assert gateway.get_telemetry().status[0] == expected_status


def test_block_releases_no_capacity_and_hides_the_available_power(gateway):
    gateway.now_s += TERMS.lease_s
    gateway.send_lease(1, export_w=4000, **BLOCK | {"block_start_ms": 0, "block_end_ms": 600_000})
    gateway.send_response()
    gateway.now_s += TERMS.settle_s

    assert gateway.send_reading(700) == 1
    telemetry = gateway.get_telemetry()
    assert (telemetry.export_limit_w[0], telemetry.preferred_w[0]) == (4000, 5000)
    assert telemetry.measured_w[0] == 700


@pytest.mark.parametrize(("is_received", "expected_sequence"), [(True, 2), (False, 1)])
def test_superseded_control_is_released_only_if_received_controls_outlast_it(
    gateway, is_received, expected_sequence
):
    gateway.now_s += TERMS.lease_s
    gateway.send_lease(1, export_w=4000)
    gateway.send_response()
    gateway.now_s += 100
    gateway.send_lease(2, export_w=1000, **BLOCK)
    assert [period[0] for period in list_periods(gateway)] == [
        ACTIVE,
        SCHEDULED,
        SCHEDULED,
        SUPERSEDED,
    ]
    gateway.send_response()
    for index in (1, 2) * is_received:
        gateway.send_response(1, index)
    gateway.now_s += TERMS.settle_s

    assert gateway.send_reading(0) == expected_sequence


def test_home_with_a_battery_serves_no_block(gateway):
    gateway.send_register(0, 2, battery_w=np.int32([5000, 0, 0]))
    gateway.list_controls()
    assert not gateway.get_telemetry().capabilities[0] & BLOCK_CONTROL


def test_restarted_gateway_waits_for_the_block_that_a_home_holds(tmp_path, gateway):
    gateway.send_lease(1, export_w=4000, **BLOCK)
    gateway.send_response()
    gateway = Gateway(tmp_path, now_s=gateway.now_s + 10)

    for sequence, terms, expected_count in [(2, {}, 1), (3, BLOCK, 0)]:
        gateway.send_lease(sequence, export_w=4000, **terms)
        assert gateway.states.count_unleased_homes(gateway.now_s) == expected_count


def test_control_that_replaces_one_from_before_a_restart_has_already_started(tmp_path, gateway):
    """A client whose clock lags would otherwise follow its default until that start."""
    gateway.send_lease(1, export_w=4000)
    gateway.send_response()
    gateway = Gateway(tmp_path, now_s=gateway.now_s + 10)
    gateway.now_s += 1
    gateway.send_lease(2, export_w=4000)

    [(status, start_s, *_)] = list_periods(gateway)
    assert (status, start_s) == (ACTIVE, -2)
