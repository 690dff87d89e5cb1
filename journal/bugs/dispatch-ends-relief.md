# A dispatch curtailed solar power that relieved an undervoltage

**Found by** [restoring a test](relief-tests-loosened.md) of 0.3.0. Under a negative target, an undervoltage stopped all import, but the
dispatch kept solar power curtailed. The cells stayed at 0.925 pu, where their solar power would have given 0.96 pu.

**Cause.** An envelope always permits no device power, and offers followed only the envelopes.

**Fix.** A cell withdraws its downward offers, with those of polled homes, while a valid reading is below the lower limit, or would be with no
device power. It does the same with upward offers at the upper limit. Assumed loads and lone readings mark no cell, and other cells keep their offers.

That left 224 kW for a round, of 261 kW before the dispatch. The plan had grown before its grant, and the round scaled every limit toward its
default. That lowered some homes, while the others could not yet grow. A round now gives up growth before it lowers a limit that a home holds.

**Cost.** Such a cell offers nothing in that direction, which reports count as a shortfall of capacity. On the short scorecard, the solar
power curtailed at noon went from 33.4% to 33.5% and from 33.6% to 34.1%, and the EV power served from 38.0% to 38.5% and from 46.5% to 46.7%.
With wrong records, 80.3% of energy is withheld instead of 79.9%. The heat wave and the public feeders are unchanged.

**Tests.** `test_low_reading_stops_curtailment_before_the_next_target`, `test_dispatch_curtails_only_the_cells_that_need_no_export_for_their_voltage`.

## Polled homes beside direct ones

**Found by** an independent test of that fix. Polled homes at the end of a weak line stayed at 0.901 pu with their solar power capped.

**Cause.** The estimator drops a cell's stale readings if it has a fresh one, and the detector saw only what was left.

**Fix.** The detector also gets the mean residual of the dropped readings, by phase, without a lone outlier. On real processes the lowest
voltage is now 0.982 pu.

**Cost.** None measured. Six runs of 2,000 homes, 70% of them polled, have the same tracking error and curtailment as before.
Two of them are at a voltage limit.

**Test.** `test_polled_homes_mark_an_excursion_beside_direct_ones_unless_alone`.
