import pytest

from tests.lease_model.change_weakenings import WEAKENINGS
from tests.lease_model.model_change import CHANGES, ModelChange
from tests.lease_model.search import search_states


def test_change_of_positions_is_safe():
    result = search_states(ModelChange(CHANGES["rewired"]))
    assert result.counterexample is None
    assert result.state_count > 10_000


@pytest.mark.parametrize("weakening", WEAKENINGS)
def test_weakened_rule_has_a_counterexample(weakening):
    assert search_states(weakening(CHANGES[WEAKENINGS[weakening]])).counterexample
