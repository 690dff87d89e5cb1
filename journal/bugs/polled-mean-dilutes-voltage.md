# The mean of a cell's polled homes hid the voltage of a few

**Found by** reading the fix for outliers of polled homes. With 2 of 30 homes at 0.6 pu, their buses kept 0.043 pu of import room.

**Cause.** In a cell without a fresh reading, each home's residual was replaced by the mean of the homes with its phases, because each reading
saw other loads. The detection of excursions did the same in every cell.

**Fix.** Each side takes the worse of a home's own residual and that mean. So a reading restricts its bus as a direct home's does, and a
lone outlier is still filtered first. On real processes, two of eight CSIP-AUS homes read 0.93 pu on one phase, and the rest 1.04. Their import limits were
1,500 W, and are now 0.

A threshold of 0.01 or 0.02 pu from the mean would have left that much error, and saved at most 2 points of solar on three ENWL feeders.

**Cost.** The scorecard's `noon`, `noon-polled` and `evening` rows are unchanged, as nearly all their cells have a direct home. With every home polled
and no battery, in one virtual run of 1,200 s each:

| measure | before | after |
| --- | --- | --- |
| solar curtailed, 6,000 homes on three phases | 70.8% | 70.1% |
| the same, ENWL 1-1, 2-1, 3-1 and 14-1 | 64.4, 85.0, 76.9, 78.4% | 64.6, 84.5, 77.9, 85.3% |
| EV power served at 18:30, 6,000 homes | 1.7% | 1.1% |
| export limits of 600 homes after 8 s of +0.02 pu at the source | 670 to 656 kW | 664 to 538 kW, for 6 minutes |
| the same, after 8 s of +0.08 pu | 670 to 627 kW | 664 to 0 kW, for 7 minutes; for about 100 s with polls of 60 s |

A disturbance that two homes of a cell read now lasts until they poll again, because it may be their own bus's. Until then the cell also offers no change
that would worsen it, even if it has direct homes. A shard with a fully polled cell spreads its residuals twice per sample.

**Open.** The rows of a cell with a fresh reading still ignore its polled homes' voltages. Counting them would extend the last two costs to nearly every
feeder with a polled home, so it was not tried. See `test_fresh_readings_do_not_hide_the_low_voltage_of_polled_homes`.

**Tests.** `test_mean_of_polled_homes_does_not_dilute_the_voltage_of_a_few`, `test_voltage_of_a_few_polled_homes_is_an_excursion`.
