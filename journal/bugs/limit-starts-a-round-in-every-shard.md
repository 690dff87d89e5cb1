# Every change of a limit started a round in every shard

**Found by** the live promise check on Ruvela (seed 8111), whose client sets or lifts a limit on one home every 3 to 6 s. The
nodes sent about 24 rounds for every 12 polls, and shed work with no fault.

**Cause.** A cell head requested a round for each new table of limits, whether or not a limit covered its homes.

A second cause kept the nodes overloaded for longer. A shard counted as prepared for a model change only after a round with the
newest table. With rounds slower than the limits' changes, progress fell back to 0 of 12 shards nine times, and the
preparation took 113 s.

**Fix.** A table starts a round only where the set of covering limits has changed. A new limit needs no round for a
preparation unless the change tightens this shard's part of it, or brings homes under it.

**Cost.** Homes that come under a new limit only in a pending model are capped in the next periodic round, up to 4 s later.
The change still waits for that.

**Tests:** `test_limit_adds_rounds_only_in_the_shards_that_it_covers`,
`test_limit_that_a_change_does_not_affect_keeps_it_prepared_without_a_round`.
