import pytest

from cellvpp.errors import InputError
from cellvpp.leases.terms import LeaseId, LeaseMargins, LeaseRequest, Token

MARGINS = LeaseMargins(clock_drift=0.01, settle_s=1.0)


def test_rule_8_fast_grantor_waits_for_slow_holder_to_settle():
    holder_settled_true_s = 12 / 0.99 + 1.0
    grantor_expired_true_s = MARGINS.compute_expiry_s(0.0, 12.0) / 1.01
    assert grantor_expired_true_s == pytest.approx(holder_settled_true_s)


def test_rule_8_lease_settles_by_the_parent_deadline():
    request = LeaseRequest(Token(1, 0.0), received_s=50.0)
    duration_s = MARGINS.compute_settled_duration_s(request, 58.0)
    assert duration_s / 0.99 + 1.0 == pytest.approx(8.0 / 1.01)


def test_packed_lease_id_round_trips():
    assert LeaseId.unpack(LeaseId(7, 2**31).pack()) == (7, 2**31)


@pytest.mark.parametrize("options", [{"clock_drift": -0.01}, {"settle_s": float("nan")}])
def test_invalid_margins_are_refused_by_name(options):
    with pytest.raises(InputError, match=next(iter(options))):
        LeaseMargins(**options)
