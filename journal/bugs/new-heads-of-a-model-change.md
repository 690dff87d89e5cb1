# A new cell head acted without facts that its predecessor had

Found by seeds with model changes. Each fix was measured alone, on its test.

| symptom | cause | fix | gain |
| --- | --- | --- | --- |
| A home that moved without its cell applied sequence 1 after 2 | The new head resumed its logged dispatch at every home of its cells. Only the dispatcher knows what a home from another feeder may have applied. That needs no second resource: a shard that missed the newest dispatch did the same | A model that moves homes to a feeder of the shard marks the logged shares. Only a retry or a correction, which the dispatcher checks, resumes them | 1 violation to 0, across shards, inside one shard, and with one resource |
| Seed 61000391: -2.4 kW for a range of -15.8 to -7.0 | A head asks for its first grant before it has a plan, and asked only for its newest limits: 31 kW of import, while 63 kW was charged. Polled homes cannot release their charges, so the first round set every direct home's import limit, and its default, to 0. The model itself was irrelevant | Before its first round, a head asks for at least its charges | The report's range holds |

**Wrong guess.** The second was listed as a range that does not allow for an activation. A wider range would have hidden the lost limits.

**Rejected.** Never resuming after any model change is simpler, but leaves every changed shard without corrections until the next target. Asking
for the charges in every round would keep them from other cells for as long as polled homes hold them.

**Tests.** `tests/control/dispatcher/resources/test_moved_cell_order.py`, `tests/simulator/virtual/test_model_activation.py`.
