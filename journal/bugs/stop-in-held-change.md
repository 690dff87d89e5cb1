# An emergency stop was met while homes that a held change had moved under it generated

**Found by** the independent test of envelopes. After `apply --hold` had moved a cell onto a stopped feeder, its homes generated 20 kW, and `is_met` was true.

**Cause.** The transition of limits read only their two powers. An entering home got an export limit of 0, which allows self-supply, and the next model's usage had only sums of positive limits.

**Fix.** An entering home gets the stop's own ceiling, in its lease and its default, and the change is not prepared until every reachable one holds it. `NextUsage` names those that may still generate, and the stop is then not met.

**Cost.** Such homes lose their self-supply from the preparation on. The wire version between nodes rises.

**Tests.** `tests/control/limits/test_transition.py`: both orders, within a shard and between two, and with offline homes. One test fails when `OperatorLimit` gains a field.
