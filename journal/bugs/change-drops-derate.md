# A change that removed a feeder, or split one at a busbar, dropped its limit and derate

**Found by** an independent test of the operator's tools. Adding a second line to a substation took the first from 49 to 123 kW under a
derate. Switching a feeder's cells to its neighbour and back left 125 kW under a limit of 20 kW that was met with no home.

**Cause.** A substation's only line belongs to the source's feeder, so a second line gave the first a new id. A removed feeder also
returns with a new id. The check of identity saw only a removal beside an addition, and no check knew of derates.

**Fix.** A change is refused if it removes a derated feeder, or a feeder or cell that a limit names. It is also refused if a line of a
source's feeder becomes a feeder, and that would move a derate or take homes from a limit. The leader of a feeder group reports such
derates to the dispatcher during distribution, and its head refuses new ones. If a new head has accepted one, the shard is not ready,
so a prepared change waits. A limit with no home is not met.

A line that becomes or ceases to be its substation's only one now keeps its id if the source has no other cell. Such a change was refused
as an ambiguous rename that the file could not avoid.

**Cost.** Before such a change, the operator must limit the cells instead and lift the feeder's limit or derate. Moving some of a feeder's
cells is unaffected.

**Not covered.** A derate is lost if a new feeder head accepts it before the dispatcher's next query (0.25 s), and the change activates before the query after that.

**Tests.** `tests/control/model_change/test_identity.py`. The script that switched the cells expected its change to be accepted, so
`python -m checks.model_changes.removed_feeder` replaces it: it expects both refusals, and then switches under a limit on the cells.
