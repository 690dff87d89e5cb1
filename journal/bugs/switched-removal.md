# An unprepared change removed homes that kept their defaults

**Found by** an independent test of operations: `--already-switched` removed 34 offline homes with 51 kW of defaults, and a limit
over them went from unmet to met.

**Cause.** Only preparation checks that a removed home has acknowledged a default of zero, and this option skips it.

**Fix.** The dispatcher aborts such a change unless the operator confirms that the homes are disconnected.

**Cost.** Removing homes that are still connected takes a second change.

**Test.** `test_unprepared_change_removes_a_home_only_if_it_is_disconnected`.
