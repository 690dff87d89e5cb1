# Import elsewhere added current to an overloaded branch

**Found by** the audit, once it compared overloads with load alone again. Batteries in one cell lowered the MV voltage, and another
cell's transformer went from 119% to 121% of its rating.

**Cause.** A nearly full LV branch limits how far its voltage may fall, but a surely overloaded one set no bound.

**Fix.** Leases may add at most 0.1% of its rating to such a branch by lowering its voltage. The audit's tolerance is 0.2%.

**Cost.** While the overload lasts, its feeder gets little import: 31 kW instead of 221 kW in the test's network, which has a weak MV line.
With chargers in the healthy cell, 99% of their energy is withheld, against 2% before.
The short scorecard's evening and heat wave rows are unchanged.

**Test.** `test_import_in_another_cell_adds_no_current_to_an_overloaded_branch`.

## The same on an MV branch

**Found by** reading that fix. Import in another cell took an MV spur from 118.3% to 120.7% of its rating.

**Fix.** A full MV branch bounds the voltage drop at the bus above it. Its own flow rows already stop import below it. Below another
overloaded branch, the bound goes above that one. Without that step, a trunk at 108% left 978 kW of the 3,115 kW of export that relieve it.
The bound uses the model's ratings, not derated ones.

**Cost.** With converged limits for 2,000 generated homes on one feeder, a spur at 120% leaves 265 kW of import instead of 4,195, or on three
phases 283 instead of 1,166. At 97% it leaves 2,616 of 4,195 kW, and on three phases all of it. Export falls by at most 2.2%.

**Tests.** `test_import_in_another_cell_adds_no_current_to_an_overloaded_mv_branch`, `test_overloaded_trunk_leaves_the_export_that_relieves_it`.

## That fix stopped export beside an MV branch at its rating

**Found by** an independent test of the fix. With a spur of 127 kVA to a fixed load of 126.5 kVA, the example network exported -12 kW instead of 81.

**Cause.** While the source's band left it open whether the branch was overloaded, its row had no room. Export on one phase lowers another
slightly, so that row stopped all export of the feeder.

**Fix.** Every such MV row keeps the room of a surely overloaded branch. On real processes the network exports 81 kW again.

**Cost.** Leases can take an MV branch that load alone fills to 100.1% of its rating. The audit's tolerance stays at 0.2%.
Import beside such a branch stays withheld, because it does add current.

**Test.** `test_spur_at_its_rating_leaves_the_export_of_its_feeder`.
