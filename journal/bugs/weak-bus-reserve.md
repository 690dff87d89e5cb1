# An appliance broke the band on a weak bus

**Found by** a review of `minimum_headroom_fraction`, and measured in virtual time: 2 excursions of up to 0.0175 pu in 120 cell-hours of
weak cells, and none with the full reserve.

**Causes.**

1. The minimum headroom could take a row's whole reserve.
2. The step row counts expected export as relief for import. A dispatch that curtails solar power and charges batteries removes it.
3. Even with a fraction of 0, a row without room for its reserve did not restrict the feeder's other cells.

**Fix.** The minimum headroom no longer takes the reserve for one change of load from a voltage row, and `reduce_for_dispatch` keeps
that reserve with no power in the other direction. Where `load_step_kw` alone fills a row, the cell keeps 0.0018 pu, if an appliance of
7.4 kW still fits. Where that does not fit, the cell gets nothing that worsens the row, and other cells together get 0.0018 pu. The key
and its default are unchanged, so cluster files and models of 0.4.0 need no step.

**Attempts.** EV power served. The weak grid has 600 homes in 60 uneven cells, for 30 minutes from 19:00, with seeds 1 and 2. Rows marked *
predate the fix of [a double reserve](unread-load-reserved-twice.md), which adds about 3 points in the town.

| rule | `test_cars_charge_at_night` | town, 19:00 | weak grid | its excursions |
| --- | --- | --- | --- | --- |
| * before | 71% | 53% | 21%, 26% | 2, 2 |
| * a fraction of 0 | 29%, which fails | 23% | 9%, 11% | 0, 0 |
| * 12 kW reserved, in the cell alone; fails the test of cause 2 | 58% | 33% | 10%, 12% | 0, 0 |
| * the same, but every row keeps 0.002 pu | 59% | 47% | 14%, 14% | 1, 1 |
| the fix, without its limit on other cells | 57% | 38% | 13%, 13% | 1, 1 |
| the fix | 57% | 37% | 11%, 13% | 0, 0 |

Subtracting the relief of cause 2 inside the solver also charged export for it, and curtailed 4 points more.

**Cost.** The short scorecard, seed 1 (town, uneven cells), together with the fixes for the double reserve and
[polled homes](polled-load-step.md):

| figure | before | after |
| --- | --- | --- |
| evening EV power served | 53.3%, 67.9% | 36.8%, 46.6% |
| solar curtailed at noon | 35.3%, 42.6% | 33.9%, 34.1% |
| evening intervals on target | 100% | 100% |

One bus that an appliance alone takes to its limit also leaves its feeder little leased power in that direction.

**Not covered.** Defaults rest on the load bound, not on this reserve. Ratings still give way to the minimum headroom.

**Tests.** `test_weak_bus_stays_in_the_band_when_an_appliance_starts_beside_full_import`, and `tests/envelopes/test_load_step_reserve.py`.
