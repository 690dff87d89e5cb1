# Open: wrong final ranges and reports in fresh seeds

Replay a seed with `cellvpp seeds --first SEED --count 1 --resources`. The causes come from comparing each home's true change with the shards' series. Most of the final ranges are [fixed since](final-values-without-coverage.md).
All but the last two rows have the same kind of failure on 80dba771.

| seeds | failure | range and truth of the first, kW | cause |
| --- | --- | --- | --- |
| 93001005, 93001410, 92301118, 93002906 | `final_value` | -7 to 13, for 15 | A new cell head estimates the time before its start from present evidence. That lacks the block terms or lapses of polled homes before their latest poll |
| 93002701, 93001154 | `final_value` | -3 to 3, for -11 | The next target came after 1 s, but its report was committed after this final value, which therefore covers 4 s |
| 93001941, 93000771 | `final_value` | -40 to -14, for -46 or less | After an outage only merged spans of 4 s remain. They spread a step over their neighbours, and the oldest span has no earlier neighbour to bound it |
| 93004317 | `final_value` | -18 to 79, for -92 | A gateway keeps reconnecting for 11 s, and its homes hold their old setpoints. At the next dispatch, the lower end of their estimate rises from -92 to -10 kW within 10 ms. The code path is not traced |
| 93004264, 93003567, 92100327 | `final_value` | -8 to 8, for -10 | [Several polled homes restart unseen](unseen-restarts-in-final-values.md) |
| 93003798, 93000916 | `final_value` | -24 to 14, for 15 | Offline homes on their defaults exceed the estimate's range. Why is not traced |
| 93000445 | `final_value` | 2.3 to 3.3, for 3.4 | The counters of four lapsed homes are 0.6 kW off, and the allowance for their baseline is 0.4 kW |
| 93004004 | `final_value` | -1.1 to 0.4, for -1.2 or less | Not traced. The measurement does not match the spans of its interval |
| 93004804 | `final_value` | -14 to 18, for 19 | Not traced. On 80dba771, another interval misses |
| 93000235 | `false_report` | -41 to -15, for -10 | Polled homes' block terms fall just before their cell is cut off. The estimate keeps most of the old terms for 16 s |
| 92301584, 93002055, 93004501 | `false_report` | -8 to -0.2, for 0 | Not traced |
| 92100327 | `false_report` | an overshoot of 0.2, for 2.5 | New with dfc3c4a1. The overshoot is inside the range, beside lapsed polled homes. Not traced further |
| 93003755 | `final_value` | 3 to 20, for 2 or less | New with 0a58b7b9. The counters now see 12 kW for 0.9 s, until an operator limit starts. The audit's samples at -0.01 and 0.99 s miss that, so the audit is probably wrong |

**Tests**, all expected failures: `test_final_range_holds_the_block_of_polled_homes_before_a_failover`, `test_final_interval_ends_at_a_successor_whose_report_is_delayed`,
`test_final_range_from_merged_spans_holds_a_target_of_one_interval`, `test_final_range_holds_old_setpoints_behind_a_reconnecting_gateway`.
