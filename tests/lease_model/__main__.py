"""`python -m tests.lease_model [CONFIGURATION ...]`: the full search, and every counterexample."""

import sys

from tests.lease_model import change_weakenings
from tests.lease_model.configurations import CONFIGURATIONS
from tests.lease_model.memoised_search import count_safe_states
from tests.lease_model.model_change import CHANGES, ModelChange
from tests.lease_model.search import search_states
from tests.lease_model.tier import Tier
from tests.lease_model.weakenings import WEAKENINGS

for name, (tier_class, configuration) in WEAKENINGS.items():
    print(name, *search_states(tier_class(configuration)).counterexample, sep="\n    ")
for weakening, name in change_weakenings.WEAKENINGS.items():
    actions = search_states(weakening(CHANGES[name])).counterexample
    print(weakening.__name__, *actions, sep="\n    ")
for name in sys.argv[1:] or [*CONFIGURATIONS, *CHANGES]:
    system = ModelChange(CHANGES[name]) if name in CHANGES else Tier(CONFIGURATIONS[name])
    if name in CHANGES or not (state_count := count_safe_states(system)):
        state_count, counterexample = search_states(system)
        if counterexample:
            sys.exit(f"{name} is unsafe: {counterexample}")
    print(f"{name}: all {state_count:,} states are safe", flush=True)
