# A renamed feeder lost its id, limit and derate to a new one

Found by an independent test of envelopes. One change renamed a feeder and moved its smallest cell to a new feeder, which took the id. The
renamed one exported 828 kW under a limit of 100 that was shown as met.

**Cause.** The first new name with one cell of a vanished feeder took its id. Cells were matched likewise.

**Fix.** A rename must be one to one. A split or a merge in which every name changes is refused, and so is a name that passes to other
equipment while all its cells or homes go to one other element. Giving the id to the larger part was rejected: the tables are the same
if the old feeder keeps the smaller part, and its derate would then be lost.

A renamed home is a new home, so it left its limit too. The dispatcher now aborts a change that removes an element of a limit and adds
one that may be the same (`test_change_that_may_rename_a_limited_home_is_refused`).

**Cost.** Such an edit takes two changes.

**Tests.** `test_ambiguous_rename_is_refused`. The original script expected its change to be accepted, so
`python -m checks.model_changes.renamed_feeder` replaces it: it expects the refusal, and then applies the same edit in two changes.

**Found afterwards** by an independent test: a limit that was set while the change was held escaped the check. `LimitCoordinator` now
refuses it (`test_limit_on_a_home_that_a_held_change_may_rename_is_refused`). A limit whose log entry is still uncommitted when
distribution ends is not checked.
