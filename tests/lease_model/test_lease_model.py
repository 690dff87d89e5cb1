from dataclasses import replace

import pytest

from tests.lease_model.configurations import CONFIGURATIONS
from tests.lease_model.memoised_search import count_safe_states
from tests.lease_model.search import search_states
from tests.lease_model.tier import Tier
from tests.lease_model.weakenings import WEAKENINGS


@pytest.mark.parametrize(
    "name",
    ["cell-bands", "cell-lowered-defaults", "cell-extensions", "feeder", "feeder-narrow-defaults"],
)
def test_rules_are_safe_with_two_rounds_in_flight(name):
    result = search_states(Tier(replace(CONFIGURATIONS[name], max_round_count=2)))
    assert result.counterexample is None
    assert result.state_count > 500


@pytest.mark.parametrize("name", ["cell-defaults-and-classes", "feeder-defaults-and-classes"])
def test_horizons_are_safe_with_one_round_in_flight(name):
    full = CONFIGURATIONS[name]
    tier = Tier(replace(full, demands=full.demands[1:], max_round_count=1))
    result = search_states(tier)
    assert result.counterexample is None
    assert count_safe_states(tier) == result.state_count > 500


@pytest.mark.parametrize("name", WEAKENINGS)
def test_weakened_rule_has_a_counterexample(name):
    tier_class, configuration = WEAKENINGS[name]
    assert search_states(tier_class(configuration)).counterexample


@pytest.mark.parametrize(
    "name",
    [
        name
        for name, (each, _) in WEAKENINGS.items()
        if each.list_transitions is Tier.list_transitions
    ],
)
def test_memoised_search_finds_a_weakened_rule_unsafe(name):
    tier_class, configuration = WEAKENINGS[name]
    assert count_safe_states(tier_class(configuration)) is None
