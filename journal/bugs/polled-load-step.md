# Limits grew into room that a polled home's new load had taken: partly fixed

**Found by** a live run, which showed 0.9349 pu, and then against an AC power flow: 9 kW overstated the room by 0.045 pu.

**Cause.** A polled home's reading is minutes old, and growth reserved nothing for load that had started since. A cell with no online
home was skipped too.

**Fix.** In upper and lower rows, growth leaves room for `load_step_kw` at any one such home. That takes at most 75% of a row.

**Failed attempt.** The whole step. It fills the lower row at the far end of most three-phase cells. A row with no room for growth
stops import, and export on the other phases, and these homes' readings are always old.

| largest part of a row | solar curtailed | EV power served |
| --- | --- | --- |
| none, as before | 47% | 60% |
| 75% | 54% | 49% |
| 90% | 67% | 49% |
| 100% | 95% | 48% |

That is noon in virtual time: 2,000 homes on three phases, 70% polled, seed 1, 150 s after three polls. Evening EV power stayed at 6%.

**Cost.** On the short scorecard's `noon-polled` row (town, uneven cells), solar curtailed rose from 49.8 and 53.8% to 63.3 and 63.1%. The second
pair includes the other fixes of the same day.

**Still open.** Where the step takes over 75% of a row, the room for growth is overstated: by 0.016 pu for 9 kW at the weakest home
of the tests' grid. Plans [reserve the step](weak-bus-reserve.md) there all the same, so what remains is the corner of the box at
which other phases export and this one does not.

**Tests.** `test_growth_leaves_room_for_a_load_that_starts_after_a_polled_reading`, `test_growth_leaves_room_for_the_load_step_of_any_polled_home`
and `test_growth_leaves_room_for_a_load_step_in_a_wholly_offline_cell`. The expected failure is
`test_growth_leaves_room_for_a_polled_step_that_takes_most_of_a_row`.
