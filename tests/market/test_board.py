import numpy as np
import pytest

from cellvpp.control.timing import Timing
from cellvpp.market import offers as column
from cellvpp.market.board import OfferBoard


def create_board():
    """One cell that offered at time 0 and confirmed a setpoint of +200 W."""
    board = OfferBoard(np.array([1]), 7.0, Timing().cell_silence)
    offers = column.create_offers(1)
    offers.available_w[0] = [[400, 100, 0], [0, 0, 900]]
    offers.totals[0, [column.BASELINE_W, column.LAPSE_CHANGE_W]] = 1000, -300
    board.post(slice(None), offers, np.array([True]), 0.0)
    board.record_delivery(np.array([200]), np.array([True]), 0.0)
    return board


def test_offer_is_withdrawn_when_its_validity_ends():
    board = create_board()
    assert board.get_offers(6.9).available_w.sum() == 1400
    available_w, totals = board.get_offers(7.1)
    assert not available_w.any()
    columns = [column.LOST_UP_W, column.LOST_DOWN_W, column.UNAVAILABLE_CELL_COUNT]
    assert totals[0, columns].tolist() == [500, 900, 1]


def test_fallback_from_before_the_silence_stays_in_the_range():
    board, offers = create_board(), column.create_offers(1)
    offers.totals[0, [column.FALLBACK_W, column.SILENT_LOW_W]] = -50
    board.post(slice(None), offers, np.array([True]), 0.0)
    board.withdraw(slice(None))
    assert board.get_offers(1.0).totals[0, [column.FALLBACK_W, column.SILENT_LOW_W]].tolist() == [
        -50,
        -50,
    ]


def test_residual_ends_with_the_setpoints():
    board, has_failed = create_board(), np.array([True])
    assert [board.get_residual_w(has_failed, now_s)[0, 1] for now_s in (12, 17)] == [200, 0]


@pytest.mark.parametrize(
    ("now_s", "expected"),
    [
        (1.0, [0, 200, 0, 1000]),
        (10.0, [-300, 200, 0, 1000]),
        (30.0, [-300, 0, -300, 1000]),
        (330.0, [0, 0, 0, 0]),
    ],
)
def test_silent_cell_moves_from_setpoint_to_default_to_an_unknown_baseline(now_s, expected):
    board = create_board()
    board.withdraw(slice(None))
    columns = [column.SILENT_LOW_W, column.SILENT_HIGH_W, column.FALLBACK_W, column.BASELINE_W]
    assert board.get_offers(now_s).totals[0, columns].tolist() == expected
