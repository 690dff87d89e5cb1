# A derate of an imported feeder limited nothing

**Found by** an independent test of limits, on `examples/network`. A derate to 16 kVA got 200, and 70 s later homes still exported 79 kW.

**Cause.** A derate scaled the rating at the root of the feeder's tree. In a generated grid that is the first line. In an import it
is the source's bus, whose rating is the placeholder of 1 GVA. The audit used the same rule, so it saw nothing.

**Fix.** An unrated first branch gets the sum of the first ratings on the paths to its homes. A derate
scales that, and the audit holds a derated feeder to it. A feeder with no derate keeps its limits.

**Cost.** Derates that are stored for imported feeders begin to bind at the upgrade.

**Test.** `test_derate_binds_on_an_imported_feeder_whose_source_has_no_rating`.

## The sum was applied at the wrong bus

**Found by** an independent test of that fix. With a generator on another line, a derate to 0.99 cut headroom from 181 to
30 kW. With a reverse rating on the first line, a derate to 0.5 changed nothing.

**Cause.** The sum of forward ratings limited the source's bus, which carries every line and has no reverse rating.

**Fix.** `find_exit_branches` lists the first rating on each path, and a derate scales each at its own branch, in both
directions. A cell with no rated line above it is limited at its port.

**Cost.** One path can no longer use another's share of the derated sum.

**Test.** The cases with a farm or a reverse rating in the same test.

## A substation or a breaker took the derate

**Found by** reading that fix. With a line or cell of 100 kVA behind a substation of 10 MVA or a breaker of 12 MVA, a derate to 0.5
left 84 kW of export limits.

**Cause.** A substation's only feeder, and the cells on a busbar, start at the source, so the first rating was the substation's.
A breaker that stays a branch was the first rating too.

**Fix.** After a switch, a substation's transformer or a line that supplies only substations, the next rating is scaled as well.
The model does not mark switches, so a switch is a branch that drops under 0.03% at its rating. The audit takes the lower rating in series.

**Cost.** Stored derates of such feeders begin to bind at the upgrade. A very short first line counts as a switch.

**Test.** `tests/control/test_derate_scope.py`.

## LV cables behind an unrated transformer

**Found by** an independent test. With no rating down to the LV busbar, and two cables of 100 kVA with 18 homes and 1, a derate to 0.5 left 78 kW.

**Cause.** Only the feeder tier enforced derates, so it scaled the cables' sum at the cell's port.

**Fix.** Grants already carry the factor. A cell head now applies the factor of its newest grants to each such cable's rows, in plans, in the
check of each round, and in a model change. The port still limits the sum.

**Cost.** One cable can no longer use another's share.

**Test.** `test_derate_scales_each_cable_behind_an_unrated_transformer`.

## Two more layouts hid the rating behind a breaker

**Found by** an independent test of the operator's tools. A derate to 0.25 of a line of 200 kVA left 128 kW. The import had moved a
breaker's 12 MVA to an unrated line before it. In a model's tables, a breaker that was the feeder's first bus took the derate too.

**Cause.** Each earlier fix guessed from a branch's kind or impedance whether its rating was the feeder's.

**Fix.** A derate continues past any rating that is above the minimum cut of the branches and cells below it, whatever that branch is.
The feeder's totals also keep to the derated cut, so one path's defaults leave less for the others. A first bus can be a switch. A
breaker's rating is no longer moved to an unrated transformer, where it hid the cables. The audit holds a feeder to the same cut.

**Cost.** In a generated grid of 200,000 homes, 22 of 60 feeders have a cut below their first rating, by at most 8%. With four feeders
and 2,000 homes in virtual time, one feeder's export limits fall from 2,444 to 2,170 kW at a factor of 0.8, and from 1,530 to 1,467 kW at
0.5. The other three are unchanged. A model with only a few of a feeder's cells is derated at their transformers.

**Tests.** `test_derate_scales_the_minimum_cut_of_a_random_import` computes the cut from the file; 400 seeds passed once, and 40 are in the suite.
`test_derate_scales_the_audited_rating_of_random_tables`, and the cases with an unrated branch in `tests/control/test_derate_scope.py`.

## The audit shared the planner's choice of ratings

**Found by** reading the fixes above. Both used `find_exit_branches`, so the audit passed any error in it.

**Fix.** `audit/derates.py` derives each feeder's derated rating by itself. It agreed with the old function on 36 random OpenDSS files. It
still checks a feeder's total, not each cable.

**Test.** `test_audit_fails_a_derate_that_stops_at_a_breaker`.

## A cable that carries less than its transformer

**Found by** reading the fix for the minimum cut. With a cable of 100 kVA behind a transformer of 500 kVA, a derate to 0.5 left 84 kW of export limits.

**Cause.** Inside a cell, a derate stopped at the first rating.

**Fix.** An LV rating counts as the minimum cut of the paths to the homes and fixed power below it, and a derate continues past one that
is above that cut. The audit holds a feeder to the same cut, which it derives by itself.

**Cost.** Such stored derates begin to bind at the upgrade. In a generated grid of 200,000 homes, the derated rating of one of 60 feeders falls,
by 0.15%. Finding the ratings for that grid takes 55 ms instead of 8, when a model loads.

**Tests.** `test_derate_scales_a_cable_that_carries_less_than_its_transformer`, `test_derate_scales_each_cable_of_the_minimum_cut_in_a_cell`,
`test_audit_fails_a_derate_that_stops_at_an_oversized_transformer`.

## Single-phase cables, and cables behind an LV switch

**Found by** an independent test of that fix. After a derate to 0.5, a single-phase cable of 46 kVA still exported 30.8 kW, and a cable of
100 kVA behind an LV switch 78.9 kW.

**Cause.** The planner and the audit added the ratings of cables on different phases. Only MV switches continued a derate.

**Fix.** Both take the cut of each phase. A derate continues past an LV switch, and past a rating that is above the cut of any phase in use.
On real processes the two cables now export 18.3 and 43.9 kW.

**Cost.** In a generated three-phase grid of 200,000 homes, derates reach 9 more cables, and no feeder's derated rating changes. Finding the
ratings takes 187 ms instead of 69.

**Tests.** `test_derate_scales_single_phase_cables_that_each_carry_less_than_a_phase`, `test_derate_scales_the_cables_behind_an_lv_switch`,
`test_audit_does_not_add_the_ratings_of_cables_on_different_phases`.
