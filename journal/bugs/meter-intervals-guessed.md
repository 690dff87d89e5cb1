# The start and length of a meter's interval were guessed

**Found by** the independent test of input files, in four forms.

| table | result | cause |
| --- | --- | --- |
| ends, with a change from 30 to 15 minutes | every reading one interval late: 7.6 kW where 1.7 was safe | the test for ends needed even steps |
| kWh of 30 and 5 minutes, with `--interval-min 5` | 5.4 kW for 0.9 | longer steps were gaps for the division, and intervals afterwards; `interval_end` was ignored |
| local ends at the autumn clock change | refused | repeated labels had to fill one clock hour before 04:00 |
| a running total that restarts daily | read as energy | only a series that never fell was a register |

**Fix.** `series/intervals.py` owns each reading's length, and resamples the series so that a reading holds for the time by which it was divided. A row with a start and an end has
its own length. An option that regular longer steps contradict is refused. Ends are recognised by the first steps. The repeated hour is any one from 23:00 to 04:00, by starts or by ends.

**Cost.** A series with mixed lengths has rows at their common divisor. A table with both columns is refused if its ends are invalid, or its intervals overlap.

**Tests.** `tests/grid/series/test_intervals.py`.
