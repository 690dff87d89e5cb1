# Meter tables understated load

**Found by** an independent test of clients and connectors. For ten homes on 100 kVA, forecasts gave 66 to 76 kW of import where 3 to 36 kW is right.

| table | cause | fix |
| --- | --- | --- |
| `import` beside `pv`, with no export | only an export channel marked import as net of solar power | it takes its share of the load bound |
| `Type` = `Export`; a `multiplier` of 10 | unknown columns were ignored | refused |
| `Received` alone | an unknown channel is load | refused |
| a daily table whose `24:00` a spreadsheet saved as `1/01/1900 0:00` | the column was ignored, so the others became starts | read as 24:00 |
| times from 00:30, with a partial last day | they fit both starts and ends, and were read as starts with a note | refused |

**Failed attempt.** Taking `Production` and `Generated` as solar power. They also name a net meter's export register, and an independent test got 76 kW
where 36 is safe. They are refused again, and only a plain title such as `price multiplier` is exempt as money.

**Cost.** The first kind of table gets 36 kW instead of 76 in that case. Four kinds are refused.

**Tests:** `tests/grid/series/test_hidden_load.py`.

## Found by an independent test of that fix

**Near variants still understated load** (66 to 76 kW where 4 to 37 is safe), because the checks matched whole names.

| table | fix |
| --- | --- |
| `Grid Consumption` beside `Solar` | the rule is inverted: only a plain name of load counts as gross |
| `channel` = 1 with `Direction` = Export; `Type` = Solar; `kWh Received` | every unread column is checked against the channels of its own rows |
| `MeterMultiplier`, `Mult`, a multiplier in a wide table, `power_of_ten_multiplier` = 1 | titles are searched by word, and an exponent must be 0 |
| daily columns from 00:30 to 23:30 | refused, as such rows are |

**It refused unambiguous tables,** which are read again: targets from 00:05, a time titled `From` or `beginning`, undated steps at 08:00
and 16:00, `Tariff` = Feed-in beside `Import` and `Export`, a `price multiplier`, and a `CT ratio` of `1:1`.

**Limit.** The reader knows a list of English words. A column that it does not recognise is ignored, and listed.

**Tests:** the same file, and the last four in `test_interval_ends.py`.
