import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.audit.records import Violation
from cellvpp.grid.source import open_grid
from cellvpp.protocol.gateway_frames import LEASED, MeterReading
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.field_settings import FieldSettings
from tests.simulator.fleet.scripted_head import SMALL_GRID, ScriptedHead

FIELD = FieldSettings(polled_fraction=0.7, poll_interval_s=60)


def send_round(head, **values):
    head.poll_homes()
    arrays = {name: np.full(1200, value, np.int32) for name, value in values.items()}
    duration_s = np.full(head.cell_count, 132, np.float32)
    head.send_frame(replace(head.create_envelopes(), polled_duration_s=duration_s, **arrays))


@pytest.fixture
def head():
    """Every home holds its first lease, and has reported it."""
    head = ScriptedHead(field=FIELD, timing=FIELD.extend_timing(Timing()))
    assert head.homes.polled.is_polled.mean() > 0.5
    head.run_for(1)
    send_round(head)
    head.run_for(8)
    return head


def test_polled_class_does_not_depend_on_the_shards_and_has_no_battery():
    source = open_grid(SMALL_GRID, 0.7)
    whole, part = source.build(range(2)), source.build(range(1, 2))
    lease_class, has_battery = whole.contracts.lease_class, whole.homes.battery_w > 0
    assert np.array_equal(lease_class[-part.home_count :], part.contracts.lease_class)
    assert not lease_class[has_battery].any()
    assert lease_class[~has_battery].mean() == pytest.approx(0.7, abs=0.05)


def test_homes_fetch_and_report_a_round_over_one_poll_interval(head):
    send_round(head)
    for expected_fraction in (0.5, 1):
        head.run_for(32)
        sequences = head.poll_homes().settled_sequence[head.homes.polled.is_polled]
        assert (sequences == 2).mean() == pytest.approx(expected_fraction, abs=0.07)


def test_polled_home_keeps_its_limits_until_its_longer_lease_expires(head):
    is_polled = head.homes.polled.is_polled
    send_round(head)
    head.run_for(125)
    assert np.array_equal(head.poll_homes().status == LEASED, is_polled)
    head.run_for(10)
    assert not head.state.is_leased.any()
    assert head.list_records(Violation) == []


def test_polled_home_ignores_setpoints_and_does_not_age_the_meter_readings(head):
    is_polled = head.homes.polled.is_polled
    head.run_for(64)
    send_round(head)
    confirmed_w = head.send_setpoints(head.create_setpoints((0, 0, -100))).confirmed_w
    head.run_for(4)
    assert confirmed_w[~is_polled].any() and not confirmed_w[is_polled].any()
    (reading,) = head.list_frames(MeterReading)
    assert (reading.change_w.sum(), reading.home_count.sum()) == (confirmed_w.sum(), 1200)
    assert not reading.mean_age_ms.any()
