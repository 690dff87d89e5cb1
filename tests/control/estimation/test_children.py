from types import SimpleNamespace

import numpy as np
import pytest

from cellvpp.control.estimation.children import OfferTable, estimate_baselines_w
from cellvpp.control.estimation.memory import TableMemory
from cellvpp.control.estimation.offline_homes import Cohort, OfflineHomes
from cellvpp.control.host.log_clock import Instant
from cellvpp.leases.terms import LeaseClass
from cellvpp.market.offers import create_offers, map_fields
from cellvpp.protocol.forecast import create_estimate, create_forecast
from cellvpp.protocol.timing import Timing


def create_empty_table():
    """One cell of 10 homes, without a lease extension."""
    layout = SimpleNamespace(home_start=np.array([0, 10]), device_counts=np.ones((1, 3)))
    timing = Timing(polled=LeaseClass())
    index = SimpleNamespace(timing=timing, layout=layout, lease_extensions_s=np.zeros(1))
    return OfferTable(index, slice(None), np.arange(2))


def create_summary(offers):
    times_s = {"age_s": 0, "lease_age_s": 0, "grace_s": 0}
    forecast, present = create_forecast(1), np.array([True])
    return SimpleNamespace(offers=offers, forecast=forecast, present=present, **times_s)


def create_table(polled_lapse_change_w=0, common_w=(0, 0)):
    """The cell offered at time 0, and expects a change of +200 W until 12 s."""
    table, offers, estimate = create_empty_table(), create_offers(1), create_estimate(1)
    offers.available_w[0] = [[400, 100, 0], [0, 0, 900]]
    offers.baseline_w[0], offers.lapse_change_w[0], offers.lapse_range_w[0] = 1000, -300, (50, 700)
    offers.polled_lapse_change_w[0], estimate.expected_w[0] = polled_lapse_change_w, 200
    summary = create_summary(offers)
    estimate.common_w[0] = common_w
    table.update_offers(slice(None), summary, 0.0)
    table.complete_estimate(estimate, summary.present, 4.0, 12.0)
    return table


def forecast_range_w(table, time_s):
    forecast = table.compute_forecast(time_s, np.array([time_s]))
    return [forecast.fallback_w.item(), forecast.low_w.item(), forecast.high_w.item()]


def test_offer_is_withdrawn_when_its_validity_ends():
    table = create_table()
    assert table.get_offers(6.9).available_w.sum() == 1400
    offers = table.get_offers(7.1)
    assert not offers.available_w.any()
    assert (offers.lost_w.tolist(), offers.unavailable_cell_count.item()) == ([[500, 900]], 1)


@pytest.mark.parametrize(
    ("time_s", "expected"),
    [
        (5.0, [0, 0, 200]),
        (12.0, [0, -150, 200]),
        (19.0, [0, -300, 0]),
        (22.0, [-300, -300, -300]),
        (330.0, [0, 0, 0]),
    ],
)
def test_unreachable_cell_moves_from_its_setpoint_through_doubt_to_its_default(time_s, expected):
    table = create_table()
    table.withdraw_offers(slice(None))
    assert forecast_range_w(table, time_s) == expected


def test_lapse_becomes_part_of_the_baseline_and_later_unknown():
    table = create_table()
    assert [table.get_offers(time_s).baseline_w.item() for time_s in (30, 330)] == [1000, 700]
    assert table.get_offers(1000).unknown_home_count.item() == 10


def test_weather_of_a_lapsed_cell_is_common_doubt():
    estimate = create_estimate(1)
    create_table().complete_estimate(estimate, np.array([False]), 30.0, 38.0)
    assert (estimate.expected_w.item(), estimate.fallback_w.item()) == (-300, -300)
    assert estimate.common_w.tolist() == [[350, 400]]
    assert not estimate.independent_w.any()


def test_doubt_of_the_last_outcome_remains_when_a_cell_stops_answering():
    estimate = create_estimate(1)
    create_table(common_w=(0, 500)).complete_estimate(estimate, np.array([False]), 8.0, 16.0)
    assert estimate.common_w.tolist() == [[0, 200 + 500]]


def restore_table(table, logged_s, now_s, logged=None):
    restored, columns = create_empty_table(), table.describe_columns(logged_s).astype(np.float64)
    restored.restore_columns(columns, logged or Instant(*[logged_s] * 3), now_s)
    return restored


def test_new_head_does_not_count_polled_homes_as_lapsed_when_direct_leases_expire():
    table = restore_table(create_table(polled_lapse_change_w=-200), 0.0, 0.0)
    assert forecast_range_w(table, 30.0) == [-100] * 3


def test_new_head_estimates_an_unreachable_child_as_its_predecessor_did():
    table = create_table(polled_lapse_change_w=-100, common_w=(20, 30))
    homes = OfflineHomes(10, 10, returned_count=8, cohorts=[Cohort(2, 9.0, 15.0)])
    table.withdraw_offers(slice(None))
    table.set_offline_homes(slice(None), homes)
    restored = restore_table(table, 5.0, 5.0)
    assert restored.get_offline_homes(slice(0, 1)) == homes
    for time_s in range(5, 40):
        assert forecast_range_w(restored, time_s) == forecast_range_w(table, time_s)


@pytest.mark.parametrize("logged_w", [[1000, -300, -20], [1000, -300, -20, 0]], ids=["0.2", "0.3"])
def test_baselines_of_earlier_versions_are_inherited(logged_w):
    table = create_empty_table()
    context = SimpleNamespace(now_s=0.0, timing=Timing(), call_later=lambda *_: None)
    TableMemory(context, table, None).restore_table(None, np.array([logged_w]))
    assert forecast_range_w(table, 30.0) == [-320] * 3
    assert table.get_offers(30.0).baseline_w.item() == 1000


@pytest.mark.parametrize("pending_w", [-200, -50, 0])
def test_new_heads_date_the_logged_lapses_that_the_first_head_had_pending(pending_w):
    """The rest becomes certain as the other homes lapse."""
    table, offers = create_empty_table(), create_offers(1)
    offers.lapse_change_w[0] = offers.unreachable_lapse_change_w[0] = -200
    offers.pending_lapse_w[0, 1] = pending_w
    table.update_offers(slice(None), create_summary(offers), 0.0)
    for now_s in (1.0, 2.0):
        table = restore_table(table, now_s - 0.5, now_s)

    fallbacks_w = [forecast_range_w(table, time_s)[0] for time_s in (3.0, 12.0, 70.0)]
    assert fallbacks_w == [0, pending_w, -200]


def test_wall_clock_makes_no_lapse_certain_and_ends_no_setpoints():
    table = restore_table(create_table(), 0.0, 100.0, Instant(-np.inf, 0.0, 100.0))
    assert forecast_range_w(table, 101.0) == [0, -300, 200]


def test_baseline_of_zero_is_known():
    offers = create_offers(3)
    offers.baseline_w[0], offers.unknown_home_count[2] = 600, 1
    assert estimate_baselines_w(offers, 3).tolist() == [600, 0, 300]


def test_range_of_an_unreachable_cell_keeps_the_share_that_its_devices_were_still_approaching():
    table, estimate = create_table(), create_estimate(1)
    table.record_shares(slice(None), np.array([-900]), 13.0, 1.0)
    estimate.expected_w[0] = -300
    table.complete_estimate(estimate, np.array([True]), 5.0, 13.0)
    table.withdraw_offers(slice(None))
    assert forecast_range_w(table, 9.0) == [0, -900, 0]


def fill_randomly(record, rng):
    for values in record:
        values[:] = rng.integers(0, 1000, values.shape)
    return record


def create_random_table(seed):
    """Eight cells with shares, of which the second and the sixth are unreachable at 5 s."""
    layout = SimpleNamespace(home_start=10 * np.arange(9), device_counts=np.ones((8, 3)))
    index = SimpleNamespace(timing=Timing(), layout=layout, lease_extensions_s=np.zeros(8))
    table, rng = OfferTable(index, slice(None), np.arange(9)), np.random.default_rng(seed)
    for time_s, present in ((0.0, np.ones(8, np.bool_)), (4.0, np.arange(8) % 4 != 1)):
        summary = create_summary(fill_randomly(create_offers(8), rng))
        summary.forecast, summary.present = fill_randomly(create_forecast(8), rng), present
        table.update_offers(slice(None), summary, time_s)
    table.record_shares(slice(None), rng.integers(-900, 900, 8), 12.0, 4.0)
    return table


def check_rows(record, whole, rows):
    for values, whole_values in zip(record, whole, strict=True):
        assert np.array_equal(values, whole_values[rows])


@pytest.mark.parametrize("rows", [slice(2, 5), slice(1, 7), np.array([0, 5, 7])])
@pytest.mark.parametrize("seed", range(3))
def test_selected_rows_equal_those_of_the_whole_table(rows, seed):
    table, whole, times_s = create_random_table(seed), create_random_table(seed), np.array([5.5, 9])
    check_rows(table.get_offers(5.0, rows), whole.get_offers(5.0), rows)
    forecast = table.compute_forecast(5.0, times_s, rows=rows)
    check_rows(forecast, whole.compute_forecast(5.0, times_s), rows)

    estimate = fill_randomly(create_estimate(8), np.random.default_rng(seed))
    selected = map_fields(lambda values: values[rows].copy(), estimate)
    has_answered, expected_columns = np.arange(8) % 5 != 0, table.describe_columns(5.0)
    table.complete_estimate(selected, has_answered[rows], 9.0, 17.0, rows)
    whole.complete_estimate(estimate, has_answered, 9.0, 17.0)
    check_rows(selected, estimate, rows)
    expected_columns[:, rows] = whole.describe_columns(5.0)[:, rows]
    assert np.array_equal(table.describe_columns(5.0), expected_columns)


def test_version_changes_only_with_the_offers_of_its_rows():
    table, rows = create_random_table(0), slice(2, 4)
    version = table.get_version(5.0, rows)
    table.update_offers(slice(4, 5), create_summary(create_offers(1)), 5.0)
    assert table.get_version(5.0, rows) == version
    table.update_offers(slice(3, 4), create_summary(create_offers(1)), 5.0)
    assert table.get_version(5.0, rows) not in (version, None)
    assert table.get_version(5.0, slice(1, 4)) is None
