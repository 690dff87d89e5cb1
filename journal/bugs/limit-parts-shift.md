# A model change granted part of a limit twice

**Found by** an independent test of model changes: homes held 1,157 kW under a met limit of 1,000, for 59 s.

**Cause.** A shard's part of a limit follows from the active model. At an activation one part rose and was granted at once, while
the homes of another shard still held its old, larger part.

**Fix.** `LimitTransition` caps a preparing shard at the smaller of its two parts, less the defaults of homes that join it. The
shard is ready only when its charges fit, or when nothing but offline homes' defaults is left. A home that changes shard under a
limit falls to zero first, like one that comes under it, and an offline one's lease must have ended.

**Failed attempt.** The first version applied the next parts before the active ones. An independent test showed that a new import
limit, or a failover, then took a shard's import to zero for a round, because the load was not yet measured; and that a wide limit
spent its next part on homes that a narrow one stopped (500 to 285 kW). The next parts now come last (`test_transition.py`).

**Cost.** While a change is prepared, the sum of the parts is below the limit. A change that lowers a part waits for its homes to
settle, which takes a poll and its settle time for polled homes.

**Not covered.** `--already-switched` skips preparation. Offline homes' defaults that exceed a shard's whole next part do not block
a change. In both cases `is_met` is false while the excess lasts.

**Test.** `test_model_change_grants_no_part_of_a_limit_twice`.

**Found afterwards** by an independent test: a shard logs its readiness once, so a limit that was set during a hold did not delay
`confirm`, and moved homes entered it with their full leases. `ShardProgress` now names the newest limit table that the shard has fitted
(`test_confirmation_waits_for_a_limit_that_was_set_while_the_change_was_held`). A client that sets a different limit in every round
therefore delays a change.
