import pytest

from tests.lease_model import measured_state as model
from tests.lease_model.search import search_states


@pytest.mark.parametrize("tier", [model.WithoutCredit, model.MeasuredTier, model.PreparedChange])
def test_leases_that_rest_on_readings_are_safe(tier):
    result = search_states(tier())
    assert result.counterexample is None
    assert result.state_count > 100


@pytest.mark.parametrize(
    "weakening", [model.BoundShorterThanLease, model.CreditWithoutResponse, model.CreditForLimits]
)
def test_weakened_rule_has_a_counterexample(weakening):
    assert search_states(weakening()).counterexample
