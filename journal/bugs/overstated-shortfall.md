# The shortfall is overstated

**Found by** the `cut-devices` scenario. With a third of the cells cut off, the shortfall was 361 MW for a true 27, scaled to
3 million homes. With 3 of 9 cells it is 1.23 MW for 0.02.

**Cause.** A plan counts the lapses of cut cells. A cloud over them would end that curtailment, and the shortfall assumed one
over every cut cell at once, even if observed cells lay between them.

**Fix.** If a feeder has n observed cells, 1 / (1 + n) of its cut cells' weather is common, as for the homes of a cell. The rest
adds as one independent span per cell, within each shard. The range is unchanged, because the homes can also return together.

**Measured** on 270 intervals of 18 virtual runs: 9,000 homes in 150 cells, 8 to 75 of them cut, with and without cloud.

| | before | after |
| --- | --- | --- |
| mean overstated shortfall | 2.29 MW | 1.45 MW |
| the same with 75 cells cut, a target of -4 MW and no cloud | 8.2 MW | 4.3 MW |
| understated shortfalls; true power outside the range | 0; 0 | 0; 0 |
| median width of the range | 2.95 MW | 2.95 MW |

The risk is a cloud that covers most cut cells of many feeders and none of their observed cells. Only the range holds that.
[The overstatement under cloud](expected-power-under-cloud.md) had another cause.

**Failed attempt.** Adding the spans over the whole plant gave 1.29 MW, but counted them beside the homes' return, which widened
the range to 4.03 MW.

**Open.** A few cut cells, whole feeders and cells that are cut from their feeder still count in full. For 3 of 9 cells that doubt is
real: a cloud over exactly those cells gives the same report, and a true shortfall of 1.16 MW for the reported 1.25.

**Tests:** `test_range_and_shortfall_hold_a_cloud_over_many_scattered_cells` ([the pooling is gone](returning-homes.md)),
`test_cloud_over_the_cut_cells_alone_changes_the_truth_but_not_the_report`.
**Expected failure:** `test_shortfall_is_accurate_while_cells_are_cut_off`.

**Cost.** None was measured: the range's width is unchanged, and no shortfall was understated in those runs.
