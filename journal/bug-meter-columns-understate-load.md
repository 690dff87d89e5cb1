# Meter tables understated load

**Found by** an independent test of clients and connectors. For ten homes on 100 kVA, forecasts gave 66 to 76 kW of import where 3 to 36 kW is right.

| table | cause | fix |
| --- | --- | --- |
| `import` beside `pv`, with no export | only an export channel marked import as net of solar power | it takes its share of the load bound |
| `Type` = `Export`; a `multiplier` of 10 | unknown columns were ignored | refused |
| `Received` alone | an unknown channel is load | refused |
| a daily table whose `24:00` a spreadsheet saved as `1/01/1900 0:00` | the column was ignored, so the others became starts | read as 24:00 |
| times from 00:30, with a partial last day | they fit both starts and ends, and were read as starts with a note | refused |

**Cost.** The first kind of table gets 36 kW instead of 76 in that case. Four kinds are refused.

**Tests:** `tests/grid/series/test_hidden_load.py`.
