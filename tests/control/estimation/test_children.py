from types import SimpleNamespace

import numpy as np
import pytest

from cellvpp.control.estimation.children import OfferTable, estimate_baselines_w
from cellvpp.control.estimation.staggered_cells import StaggeredCells
from cellvpp.market import offers as column
from cellvpp.protocol.entries import UnreachableChildren
from cellvpp.protocol.forecast import ESTIMATE_COLUMN_COUNT, EXPIRED, FORECAST_STEP_COUNT, PENDING
from cellvpp.protocol.timing import Timing


def create_cells(count):
    return StaggeredCells(np.ones(count, int), np.zeros(count), np.ones(count))


def create_table(unavailable_cell_count=0, polled_lapse_change_w=0):
    """One cell of 10 homes that offered at time 0 and confirmed a setpoint of +200 W."""
    table = OfferTable(create_cells(1), np.array([10]), Timing())
    offers = column.create_offers(1)
    offers.available_w[0] = [[400, 100, 0], [0, 0, 900]]
    offers.totals[0, [column.BASELINE_W, column.LAPSE_CHANGE_W]] = 1000, -300
    offers.totals[0, column.UNAVAILABLE_CELL_COUNT] = unavailable_cell_count
    offers.totals[0, column.POLLED_LAPSE_CHANGE_W] = polled_lapse_change_w
    forecast_w = np.zeros((1, FORECAST_STEP_COUNT, ESTIMATE_COLUMN_COUNT), np.int64)
    summary = SimpleNamespace(
        offers=offers, forecast_w=forecast_w, present=np.array([True]), age_s=0, lease_age_s=0
    )
    table.update_offers(slice(None), summary, 0.0)
    table.record_outcome(np.array([[200, 200, 200, 0, 0, 0, 0]]), summary.present, 0.0)
    return table


def test_offer_is_withdrawn_when_its_validity_ends():
    table = create_table()
    assert table.get_offers(6.9).available_w.sum() == 1400
    available_w, totals = table.get_offers(7.1)
    assert not available_w.any()
    columns = [column.LOST_UP_W, column.LOST_DOWN_W, column.UNAVAILABLE_CELL_COUNT]
    assert totals[0, columns].tolist() == [500, 900, 1]


@pytest.mark.parametrize(
    ("unavailable_cell_count", "expected_s"), [(0, Timing().envelope_lease_s), (1, -np.inf)]
)
def test_withdrawal_does_not_restart_the_time_without_available_cells(
    unavailable_cell_count, expected_s
):
    table = create_table(unavailable_cell_count)
    table.withdraw_offers(slice(None))
    assert table.estimate_unavailable_since_s().tolist() == [expected_s]


@pytest.mark.parametrize(
    ("now_s", "expected"),
    [
        (1.0, [200, 0, 200, 0]),
        (10.0, [0, -300, 200, 0]),
        (15.0, [0, -300, 0, 0]),
        (18.0, [-300, -300, -300, -300]),
        (30.0, [-300, -300, -300, -300]),
        (330.0, [0, 0, 0, 0]),
    ],
)
def test_unreachable_cell_moves_from_its_setpoint_through_doubt_to_its_default(now_s, expected):
    table = create_table()
    table.withdraw_offers(slice(None))
    assert table.estimate_for_plan(now_s)[0, :EXPIRED].tolist() == expected
    assert table.get_offers(now_s).totals[0, column.UNKNOWN_HOME_COUNT] == 10 * (now_s > 320)


def test_lapse_within_the_interval_is_in_doubt_while_the_homes_may_be_renewed():
    table = create_table()
    assert table.estimate_for_plan(18.0)[0, PENDING] == -300
    table.record_lease_status(slice(None), False, 16.0)
    assert table.estimate_for_plan(18.0)[0, :EXPIRED].tolist() == [-300, -300, 0, 0]


def test_children_logged_without_the_unknown_count_are_inherited():
    available_w, totals = create_table().get_offers(0.0)
    offers = column.Offers(available_w, totals[:, : column.UNKNOWN_HOME_COUNT])
    children = UnreachableChildren(np.array([0]), np.array([30.0]), offers, np.zeros((2, 1), int))
    table = OfferTable(create_cells(1), np.array([10]), Timing())
    table.inherit_estimates(None, children, 500.0)
    assert table.estimate_for_plan(500.0)[0, :EXPIRED].tolist() == [-300] * 4


def test_new_head_does_not_count_polled_homes_as_lapsed_when_direct_leases_expire():
    baselines_w = create_table(polled_lapse_change_w=-200).describe_moved_baselines(None)
    table = OfferTable(create_cells(1), np.array([10]), Timing())
    table.inherit_estimates(baselines_w, None, 0.0)
    assert table.estimate_for_plan(30.0)[0, :EXPIRED].tolist() == [-100] * 4


def test_baselines_logged_without_the_polled_column_are_replaced_only_if_it_is_not_zero():
    logged_w = np.array([[1000, -300, 0]])
    assert create_table().describe_moved_baselines(logged_w) is None
    baselines_w = create_table(polled_lapse_change_w=-200).describe_moved_baselines(logged_w)
    assert baselines_w.tolist() == [[1000, -300, 0, -200]]


def test_baseline_of_zero_is_known():
    totals = column.create_offers(3).totals
    totals[:, column.BASELINE_W] = 600, 0, 0
    totals[2, column.UNKNOWN_HOME_COUNT] = 1
    assert estimate_baselines_w(totals, 3).tolist() == [600, 0, 300]


def test_report_range_includes_the_error_of_an_unreachable_cells_earlier_fallback():
    table = OfferTable(create_cells(1), np.array([10]), Timing())
    table.inherit_estimates(np.array([[5000, 0, -2000]]), None, 0.0)
    estimate_w = table.estimate_for_report(np.array([0]), 30.0)
    assert estimate_w[0, :EXPIRED].tolist() == [-2000, -2100, -1900, -2000]


def test_sampling_error_grows_with_the_square_root_of_the_unreachable_home_count():
    def compute_error_w(home_counts):
        table = OfferTable(create_cells(2), np.array(home_counts), Timing())
        return table.compute_errors_w(np.zeros(2, int), np.zeros(2, bool), 0.0).sum()

    assert compute_error_w([100, 300]) == 10 * compute_error_w([2, 2]) > 0
