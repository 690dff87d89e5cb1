import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.numerics.arrays import SOLAR
from cellvpp.protocol.gateway_frames import PULSE_CONTROL, Poll, Telemetry
from cellvpp.simulator.field_settings import FieldSettings
from tests.simulator.fleet.scripted_head import ScriptedHead


def create_pulse_frame(head, pulse_w=(0, 0, -300), duration_s=12.0):
    pulse = head.create_setpoints(pulse_w)
    frame = head.create_setpoints([0, 0, -100], duration_s)
    return replace(frame, pulse_w=pulse.change_w, pulse_s=2.0)


def start_leased_head(duration_s=30, **overrides):
    head = ScriptedHead(**overrides)
    head.renew_leases(duration_s=duration_s)
    return head


def list_solar_setpoints_w(head):
    head.homes.expire_leases()
    return set(head.state.setpoint_w[SOLAR, head.powers.maximum_w[SOLAR] > 0].tolist())


def test_home_ends_its_pulse_and_a_repeated_frame_does_not_restart_it():
    head = start_leased_head()
    frame = create_pulse_frame(head)
    head.send_frame(frame, wait_s=1.5)
    head.send_frame(frame, wait_s=0.4)
    assert list_solar_setpoints_w(head) == {-300}

    head.run_for(0.2)
    assert list_solar_setpoints_w(head) == {-100}
    head.send_frame(frame, wait_s=0.1)
    assert list_solar_setpoints_w(head) == {-100}


def test_confirmation_is_that_of_the_held_setpoints():
    head = start_leased_head()
    expected_w = head.send_setpoints(head.create_setpoints([0, 0, -100])).confirmed_w
    frame = create_pulse_frame(head, pulse_w=(0, 0, 0))
    for _ in range(2):
        assert np.array_equal(head.send_setpoints(frame).confirmed_w, expected_w)
    assert expected_w.any()


def test_newer_setpoints_replace_a_pulse():
    head = start_leased_head()
    head.send_frame(create_pulse_frame(head), wait_s=1)
    head.send_frame(head.create_setpoints([0, 0, -50]), wait_s=2)
    assert list_solar_setpoints_w(head) == {-50}


@pytest.mark.parametrize("cause", ["setpoint expiry", "lease expiry", "reboot"])
def test_end_of_a_pulse_does_not_revive_dropped_setpoints(cause):
    head = start_leased_head(duration_s=1.5 if cause == "lease expiry" else 30)
    frame = create_pulse_frame(head, duration_s=1.5 if cause == "setpoint expiry" else 12)
    head.send_frame(frame, wait_s=0.2)
    assert list_solar_setpoints_w(head) == {-300}
    if cause == "reboot":
        head.homes.reboot_homes(np.arange(len(head.state.is_leased), dtype=np.int32))

    head.run_for(3)

    assert list_solar_setpoints_w(head) == {0}


def test_envelope_bounds_a_pulse():
    head = start_leased_head()
    head.send_frame(create_pulse_frame(head, pulse_w=(30_000, 0, 0)), wait_s=1)
    limit_w = (head.state.held_w[0] + head.powers.load_w).clip(0)
    power_w = head.powers.actual_w.sum(axis=0)
    assert (power_w <= limit_w).all() and (power_w == limit_w)[limit_w > 0].any()


def test_only_homes_that_report_the_capability_follow_pulses():
    head = start_leased_head(field=FieldSettings(pulse_fraction=0.5))
    head.send_frame(Poll(*head.header, needs_home_readings=True), wait_s=0.5)
    is_capable = head.list_frames(Telemetry)[-1].capabilities & PULSE_CONTROL > 0
    head.send_frame(create_pulse_frame(head), wait_s=1)

    has_solar = head.powers.maximum_w[SOLAR] > 0
    assert 0.4 < is_capable.mean() < 0.6
    expected_w = np.where(is_capable, -300, -100)
    assert np.array_equal(head.state.setpoint_w[SOLAR, has_solar], expected_w[has_solar])
