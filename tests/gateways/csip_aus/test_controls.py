import random

import numpy as np
import pytest

from cellvpp.leases.terms import LeaseId, Token
from cellvpp.numerics.arrays import NO_GENERATION_W, UNKNOWN
from cellvpp.protocol.gateway_frames import LAPSED, LEASED, NO_ANSWER, OFFLINE, Setpoints
from cellvpp.protocol.home_faults import UNCONFIRMED_DEFAULT
from cellvpp.protocol.timing import Timing
from checks.harness.csip_aus import CLIENT, TERMS, UNIX_OFFSET_S, Gateway, encode_settings


@pytest.fixture
def gateway(tmp_path):
    gateway = Gateway(tmp_path)
    gateway.get_default()
    return gateway


def get_export_limit_w(control):
    limit = control.DERControlBase_.opModExpLimW
    return limit.value * 10**limit.multiplier


def test_charge_outlasts_every_control_across_delays_and_restarts(tmp_path, gateway):
    rng, margins = random.Random(1), Timing().compute_margins(TERMS)
    charged_until_s, creation_times = {}, {}
    for sequence in range(1, 300):
        if rng.random() < 0.1:
            gateway = Gateway(tmp_path, now_s=gateway.now_s)
        token, duration_s = gateway.get_telemetry().token, rng.choice([0, 30, 400, 660])
        charged_until_s[sequence] = margins.compute_expiry_s(gateway.now_s, duration_s)
        gateway.now_s += rng.choice([0, 0.3, 50, 700])
        gateway.send_lease(sequence, export_w=sequence, duration_s=duration_s, token=token)
        gateway.now_s += rng.choice([0, 0.3, 300])
        ramp_s = 10_000 / gateway.get_default().setGradW
        for control in gateway.list_controls():
            lease = get_export_limit_w(control)
            end_s = control.interval.start + control.interval.duration - UNIX_OFFSET_S
            assert end_s + TERMS.clock_allowance_s + ramp_s <= charged_until_s[lease]
            creation_times[lease] = control.creationTime
    assert len(creation_times) > 50
    assert (np.diff([creation_times[lease] for lease in sorted(creation_times)]) > 0).all()


def test_envelope_is_one_control_rounded_down(gateway):
    gateway.send_lease(1, export_w=40_009)
    (control,) = gateway.list_controls()
    base = control.DERControlBase_
    assert get_export_limit_w(control) == 40_000
    assert base.opModImpLimW.value == 1500


def test_generation_and_load_limits_are_the_rating(gateway):
    gateway.send_lease(1, export_w=4000)
    for control in (gateway.get_default(), gateway.list_controls()[0]):
        for limit in (control.DERControlBase_.opModGenLimW, control.DERControlBase_.opModLoadLimW):
            assert limit.value * 10**limit.multiplier == 5000


def test_ramp_over_the_registered_power_fits_settle_s_on_a_smaller_inverter(tmp_path, gateway):
    def compute_ramp_s(gateway):
        return 5000 / (3800 * gateway.get_default().setGradW / 10_000)

    assert compute_ramp_s(gateway) <= TERMS.settle_s
    gateway.send_request("PUT", f"/edev/{CLIENT}/der/settings", encode_settings(3800))
    restarted = Gateway(tmp_path)
    assert 0.95 * TERMS.settle_s < compute_ramp_s(restarted) <= TERMS.settle_s
    assert restarted.get_default().DERControlBase_.opModGenLimW.value == 3800


@pytest.mark.parametrize("reading_offset_s", [1, 150, 299])
def test_averages_over_a_ramp_are_not_taken_for_a_lack_of_sun(gateway, reading_offset_s):
    """The client posts 300 s averages of an inverter that ramps at the slowest allowed rate."""
    powers_w = [0.0] * 300
    for sequence, limit_w in enumerate([1500, 4800, 4800, 500, 4900, 4900, 4900], start=1):
        gateway.send_lease(sequence, export_w=limit_w)
        gateway.send_response()
        for second in range(1, 301):
            gateway.now_s += 1
            powers_w.append(min(limit_w, powers_w[-1] + 5000 / TERMS.settle_s))
            if second == reading_offset_s:
                start = int(gateway.now_s + UNIX_OFFSET_S) - 300
                period = f"<timePeriod><duration>300</duration><start>{start}</start></timePeriod>"
                gateway.send_reading(round(np.mean(powers_w[-300:])), period)
        assert gateway.get_telemetry().preferred_w[0] == 5000


def test_home_without_a_reading_asks_for_its_rating_and_offers_nothing(gateway):
    gateway.send_lease(1, export_w=4000)
    gateway.send_response()
    telemetry = gateway.get_telemetry()
    assert (telemetry.preferred_w[0], telemetry.minimum_w[0]) == (5000, UNKNOWN)


@pytest.mark.parametrize(("duration_s", "expected_status"), [(660, 4), (100, 2)])
def test_control_is_cancelled_unless_its_replacement_covers_it(
    gateway, duration_s, expected_status
):
    gateway.send_lease(1, export_w=4000)
    gateway.list_controls()
    gateway.now_s += 300
    gateway.send_lease(2, export_w=1000, duration_s=duration_s)
    statuses = [control.EventStatus_.currentStatus for control in gateway.list_controls()]
    assert statuses == [1, expected_status]


def test_older_lease_and_token_of_another_boot_are_ignored(gateway):
    gateway.send_lease(2, export_w=1000)
    gateway.send_lease(1, export_w=4000, default_export_w=4000)
    gateway.send_lease(3, export_w=4000, token=Token(99, gateway.now_s))
    assert list(map(get_export_limit_w, gateway.list_controls())) == [1000]
    assert get_export_limit_w(gateway.get_default()) == 0


def test_release_needs_a_start_then_the_ramp_then_a_reading_inside_the_limit(gateway):
    gateway.send_lease(7, export_w=1000)
    gateway.send_response(status=1)
    gateway.now_s += TERMS.settle_s
    assert gateway.send_reading(900) == 0
    gateway.send_response(status=2)
    gateway.now_s += TERMS.settle_s - 2
    assert gateway.send_reading(900) == 0
    start = int(gateway.now_s + UNIX_OFFSET_S)
    gateway.now_s += 2
    early_period = f"<timePeriod><duration>1</duration><start>{start}</start></timePeriod>"
    assert gateway.send_reading(900, early_period) == 0
    assert gateway.send_reading(1200) == 0
    assert gateway.send_reading(900) == 7


def test_release_waits_until_the_new_default_is_fetched(gateway):
    previous_mrid = gateway.get_default().mRID
    gateway.send_lease(1, export_w=1000, default_export_w=600)
    gateway.send_response()
    gateway.now_s += TERMS.settle_s
    assert gateway.send_reading(0) == gateway.get_telemetry().default_export_w[0] == 0
    assert gateway.get_default().mRID != previous_mrid
    assert gateway.get_telemetry().default_export_w[0] == 600
    gateway.send_lease(2, export_w=1000)
    gateway.send_response()
    gateway.now_s += TERMS.settle_s
    assert gateway.send_reading(0) == 2


@pytest.mark.parametrize(("duration_s", "expected_sequence"), [(500, 0), (660, 2)])
def test_control_that_may_end_before_one_of_the_previous_boot_releases_nothing(
    tmp_path, gateway, duration_s, expected_sequence
):
    gateway.send_lease(1, export_w=4000)
    gateway.send_response()
    gateway = Gateway(tmp_path, now_s=gateway.now_s + 5)
    gateway.send_lease(2, export_w=1000, duration_s=duration_s)
    gateway.get_default()
    gateway.send_response()
    gateway.now_s += TERMS.settle_s
    assert gateway.send_reading(0) == expected_sequence


def test_control_of_the_previous_shard_releases_nothing_in_the_next(gateway):
    gateway.send_lease(50, export_w=1000)
    gateway.send_response()
    gateway.send_register(shard=1, version=2)
    gateway.send_lease(1, export_w=2000)
    gateway.now_s += TERMS.settle_s
    assert gateway.send_reading(0) == 0
    assert get_export_limit_w(gateway.list_controls()[0]) == 2000


def test_settled_lease_is_reported_only_to_its_shard(gateway):
    gateway.send_lease(50, export_w=1000)
    gateway.send_response()
    gateway.now_s += TERMS.settle_s
    assert gateway.send_reading(0) == 50
    gateway.send_register(shard=1, version=2)
    assert gateway.get_telemetry().settled_sequence[0] == 0


def test_status_follows_the_clients_polls_and_responses(gateway):
    assert gateway.get_telemetry().status[0] == OFFLINE
    gateway.send_lease(1, export_w=1000)
    gateway.list_controls()
    assert gateway.get_telemetry().status[0] == LAPSED
    gateway.send_response()
    assert gateway.get_telemetry().status.tolist() == [LEASED, OFFLINE, OFFLINE]
    gateway.now_s += 2 * TERMS.renewal_s
    assert gateway.get_telemetry().status[0] == OFFLINE


@pytest.mark.parametrize(
    ("elapsed_s", "export_w", "expected_preferred_w"),
    [(400, 1200, 1200), (400, 3000, 5000), (90, 1200, 5000)],
)
def test_home_at_its_limit_or_ramp_asks_for_its_rating(
    gateway, elapsed_s, export_w, expected_preferred_w
):
    gateway.send_lease(1, export_w=3000)
    gateway.send_response()
    gateway.now_s += elapsed_s
    gateway.send_reading(export_w)
    telemetry = gateway.get_telemetry()
    assert (telemetry.net_export_w[0], telemetry.voltage_mpu[0]) == (export_w, 1100)
    assert telemetry.preferred_w[0] == expected_preferred_w


def test_dispatch_is_confirmed_as_zero_and_the_net_export_is_metered(gateway):
    gateway.send_lease(1, export_w=4000)
    gateway.send_response()
    gateway.now_s += 300
    gateway.send_reading(3000)
    gateway.send_lease(2, export_w=1000)
    gateway.send_response()
    gateway.now_s += 300
    gateway.send_reading(1000)
    token = gateway.get_telemetry().token
    frame = Setpoints(
        *gateway.header, token, LeaseId(1, 8), 12, 3, np.uint8([1]), np.int32([0] * 3)
    )
    (acknowledgement,) = gateway.uplink.receive_frame(0, frame, gateway.now_s)
    assert acknowledgement.confirmed_w.tolist() == [0, NO_ANSWER, NO_ANSWER]
    assert not gateway.uplink.pop_due_frames(gateway.now_s + 2)
    ((_, reading),) = gateway.uplink.pop_due_frames(gateway.now_s + 3)
    assert (reading.sequence, reading.change_w[0], reading.net_export_w[0]) == (8, 0, 1000)


def test_negative_export_limit_and_default_are_served_as_no_generation(gateway):
    gateway.send_lease(1, export_w=-300, default_export_w=NO_GENERATION_W)
    for control in (gateway.get_default(), gateway.list_controls()[0]):
        assert get_export_limit_w(control) == control.DERControlBase_.opModGenLimW.value == 0
    gateway.send_response()
    gateway.now_s += TERMS.settle_s + 1
    assert gateway.send_reading(-800) == 1
    telemetry = gateway.get_telemetry()
    assert (telemetry.default_export_w[0], telemetry.preferred_w[0]) == (NO_GENERATION_W, 5000)


def test_restarted_gateway_serves_the_negative_default_of_the_register(gateway):
    gateway.send_register(shard=0, version=2, initial_export_w=np.int32([NO_GENERATION_W, 0, 0]))
    assert gateway.get_default().DERControlBase_.opModGenLimW.value == 0


def run_poll(gateway, sequence, default_export_w, is_connection_kept):
    """Return the settled sequence and the reported default after one poll and its ramp."""
    gateway.send_lease(sequence, export_w=4000, default_export_w=default_export_w)
    gateway.get_default()
    if not is_connection_kept:
        gateway.close_connections()
    gateway.send_response()
    gateway.now_s += TERMS.settle_s
    return gateway.send_reading(0), gateway.get_telemetry().default_export_w[0]


def test_lower_default_releases_nothing_until_a_request_follows_it_on_its_connection(gateway):
    assert run_poll(gateway, 1, 1500, is_connection_kept=True) == (1, 1500)
    assert run_poll(gateway, 2, 600, is_connection_kept=False) == (1, 1500)
    assert run_poll(gateway, 3, 600, is_connection_kept=True) == (3, 600)


def test_retries_within_one_poll_confirm_no_default(gateway):
    run_poll(gateway, 1, 1500, is_connection_kept=True)
    for sequence in range(2, 8):
        gateway.now_s += 1
        gateway.send_lease(sequence, export_w=4000, default_export_w=600 - sequence // 2)
        gateway.get_default()
        gateway.close_connections()
    assert gateway.get_telemetry().default_export_w[0] == 1500


def test_default_is_not_acknowledged_if_three_polls_lose_its_response(gateway):
    run_poll(gateway, 1, 1500, is_connection_kept=True)
    results = [run_poll(gateway, sequence, 600, False) for sequence in range(2, 5)]
    assert results[-1] == (1, 1500)
    assert gateway.get_telemetry().faults[0] == UNCONFIRMED_DEFAULT

    assert run_poll(gateway, 5, 600, is_connection_kept=True) == (5, 600)
    assert not gateway.get_telemetry().faults[0]


def test_default_is_not_acknowledged_if_its_response_is_lost(gateway):
    gateway.send_lease(1, export_w=4000, default_export_w=1500)
    stored_w = get_export_limit_w(gateway.get_default())
    gateway.send_lease(2, export_w=4000, default_export_w=600)
    gateway.get_default()  # the client never receives this response
    assert gateway.get_telemetry().default_export_w[0] >= stored_w


def test_checksums_are_echoed_with_the_newest_ids(gateway):
    gateway.send_lease(2, export_w=1000, checksum=22)
    gateway.send_lease(1, export_w=1000, checksum=11)
    token, change_w = gateway.get_telemetry().token, np.int32([0] * 3)
    for sequence in (8, 7):
        terms = token, LeaseId(1, sequence), 12, 3, np.uint8([1]), change_w
        frame = Setpoints(*gateway.header, *terms, checksum=10 * sequence)
        gateway.uplink.receive_frame(0, frame, gateway.now_s)

    telemetry = gateway.get_telemetry()
    assert (telemetry.lease_id, telemetry.lease_checksum) == ((1, 2), 22)
    assert (telemetry.setpoints_id, telemetry.setpoints_checksum) == ((1, 8), 80)
