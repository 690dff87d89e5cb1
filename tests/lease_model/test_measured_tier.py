import pytest

from tests.lease_model.measured_state import MeasuredTier
from tests.lease_model.search import search_states


@pytest.mark.parametrize("defaults", [(1, 1), (0, 0), (-1, 1)])
def test_limits_that_rest_on_n_are_safe(defaults):
    result = search_states(MeasuredTier(defaults))
    assert result.counterexample is None
    assert result.state_count > 100


@pytest.mark.parametrize("weakening", MeasuredTier.__subclasses__())
def test_weakened_rule_has_a_counterexample(weakening):
    assert search_states(weakening((1, 0))).counterexample
