# Import elsewhere added current to an overloaded branch

**Found by** the audit, once it compared overloads with load alone again. Batteries in one cell lowered the MV voltage, and another
cell's transformer went from 119% to 121% of its rating.

**Cause.** A nearly full LV branch limits how far its voltage may fall, but a surely overloaded one set no bound.

**Fix.** Leases may add at most 0.1% of its rating to such a branch by lowering its voltage. The audit's tolerance is 0.2%.

**Cost.** While the overload lasts, its feeder gets little import: 31 kW instead of 221 kW in the test's network, which has a weak MV line.
With chargers in the healthy cell, 99% of their energy is withheld, against 2% before.
The short scorecard's evening and heat wave rows are unchanged.

**Not covered.** No row does the same for an MV branch. Seed 9650604, with volt-var response disabled, once gave 118.5% for 117.4%.
`test_import_in_another_cell_adds_no_current_to_an_overloaded_mv_branch` is expected to fail, with 120.7% for 118.3%.

**Test.** `test_import_in_another_cell_adds_no_current_to_an_overloaded_branch`.
