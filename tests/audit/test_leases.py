import numpy as np
import pytest

from cellvpp.audit.leases import LeaseChecker
from cellvpp.audit.lowered_limits import LoweredLimits, raise_to_lowered_limits
from cellvpp.audit.true_state import ControllerState, HomePowers
from cellvpp.leases.terms import LeaseId, LeaseMargins, Token
from cellvpp.protocol.gateway_frames import Envelopes, Setpoints
from cellvpp.protocol.timing import Timing

HOME_START = np.array([0, 2], np.int32)
HEADER = (0, 0, 1, Token(1, 0.0), LeaseId(1, 1))
BOTH_HOMES, FIRST_HOME = np.array([[True, True], [True, False]])


def observe_envelopes(checker, duration_s, is_accepted):
    frame = Envelopes(*HEADER, np.full(1, duration_s, np.float32), *np.full((2, 2), 500, np.int32))
    checker.observe_envelopes(frame, is_accepted, HOME_START, 0.0)


def observe_setpoints(checker, duration_s, is_accepted):
    frame = Setpoints(*HEADER, duration_s, 1.0, np.ones(1, np.uint8), np.full(2, 100, np.int32))
    checker.observe_setpoints(frame, is_accepted)


@pytest.mark.parametrize(
    ("shorten_lease", "expected_counts"),
    [
        (lambda checker: None, [0, 0, 0]),
        (lambda checker: observe_envelopes(checker, 1.0, FIRST_HOME), [1, 1, 1]),
        (lambda checker: observe_setpoints(checker, 1.0, FIRST_HOME), [0, 0, 1]),
        (lambda checker: checker.observe_reboot(np.array([0])), [1, 1, 1]),
    ],
)
def test_one_expired_home_is_counted_while_the_other_is_live(shorten_lease, expected_counts):
    default_w, actual_w = np.zeros((2, 2), np.int32), np.full((3, 2), 100, np.int32)
    powers = HomePowers(np.zeros(2, np.int32), *np.zeros((3, 3, 2), np.int32), actual_w, default_w)
    state = ControllerState(BOTH_HOMES, default_w, *np.full((3, 2, 2), 500, np.int32), actual_w)
    checker = LeaseChecker(default_w, Timing())
    observe_envelopes(checker, 12.0, BOTH_HOMES)
    observe_setpoints(checker, 12.0, BOTH_HOMES)

    shorten_lease(checker)

    assert list(checker.check_homes(powers, state, 5.0).values()) == expected_counts


@pytest.mark.parametrize("first_w", [5000, 400_000])
def test_each_replaced_limit_is_permitted_for_exactly_the_settle_time(first_w):
    default_w = np.zeros((2, 2), np.int32)
    powers = HomePowers(default_w[0], *np.zeros((4, 3, 2), np.int32), default_w)
    state = ControllerState(BOTH_HOMES, *[default_w] * 4, powers.preferred_w)
    checker = LeaseChecker(default_w, Timing(grant_lease_s=35, margins=LeaseMargins(settle_s=15)))
    for sequence, limit_w in enumerate((first_w, 3000, 1000, 1000)):
        arrays = np.full(1, 99, np.float32), *np.full((2, 2), limit_w, np.int32)
        frame = Envelopes(*HEADER[:-1], LeaseId(1, sequence), *arrays)
        checker.observe_envelopes(frame, BOTH_HOMES, HOME_START, 4.0 * sequence)

    for now_s, permitted_w in ((19, first_w), (19.01, 3000), (23, 3000), (23.01, 1000)):
        powers.actual_w[0] = permitted_w, permitted_w + 1
        assert checker.check_homes(powers, state, float(now_s))["exceed their envelope"] == 1


def test_lowered_limit_follows_its_home_into_the_next_model_version():
    lowered = LoweredLimits(
        np.zeros(3, np.uint8), *np.int32([[0, 1, 2], [7, 8, 9]]), np.array([5.0, 5, 1])
    )
    permitted_w = np.zeros((2, 2), np.int32)

    raise_to_lowered_limits(lowered.renumber_homes(np.array([1, -1, 0])), 2.0, permitted_w)

    assert permitted_w.tolist() == [[0, 7], [0, 0]]


def test_negative_limit_and_negative_default_bind_once_they_have_settled():
    default_w = np.full((2, 2), 1500, np.int32)
    powers = HomePowers(np.int32([800, 100]), *np.zeros((5, 3, 2), np.int32))
    state = ControllerState(BOTH_HOMES, *[default_w] * 4, powers.preferred_w)
    checker = LeaseChecker(default_w, Timing())
    arrays = np.full(1, 12, np.float32), np.full(2, -300, np.int32), np.zeros(2, np.int32)
    frame = Envelopes(*HEADER, *arrays, default_export_w=np.full(2, -200, np.int32))
    checker.observe_envelopes(frame, BOTH_HOMES, HOME_START, 0.0)

    for now_s, permitted_w in ((0.5, [2300, 1600]), (5.0, [500, 0]), (20.0, [600, 0])):
        checker.observe_lapses(BOTH_HOMES & (now_s > 12))
        for excess_w in (0, 1):
            powers.actual_w[0] = np.add(permitted_w, excess_w)
            assert (
                checker.check_homes(powers, state, now_s)["exceed their envelope"] == 2 * excess_w
            )
