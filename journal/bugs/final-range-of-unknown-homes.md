# The final range of unknown homes was too narrow, or shifted

All seeds have resources.

| seed | range and truth, kW | cause | fix |
| --- | --- | --- | --- |
| 91000735 | 6 to 17, for 2 | The 5 kW of each unknown home were centred on its share of the prediction. A model change had left 1 of 22 homes, which got the whole prediction | They are centred on 0, and the range also includes the share |
| 91000967 | -11 to 40, for -16 | The same, with setpoints that never arrived | The same |
| 91000967 | 2 to 13, for 15 | 5 kW bounds the mean of many homes. One lapsed charger made 9.4 kW | Two such homes may reach 11 kW. That excess adds in quadrature to the other errors |
| 92000144 | -73 to -41, for -17 to -30 | The report and its predecessor bounded the interval, but a slow disk had delayed the setpoints of both | The bounds go back to the newest dispatch that was reported before the interval |

**Tried.** The median range of 600 realistic homes under failovers was 73 kW, against a limit of 80. An excess of 6 kW times the root of the count, added in full in each shard, gave 81, and
in quadrature with that shard's estimate 80. Once for the resource, in quadrature with all errors, it gives 74.

**Tests.** `test_wrong_prediction_does_not_shift_the_range_of_unknown_homes`, `test_range_of_a_few_unknown_homes_holds_their_chargers`,
`test_predictions_bound_a_final_value_only_with_the_setpoints_that_were_in_force`.
