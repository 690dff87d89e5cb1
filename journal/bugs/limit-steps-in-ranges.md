# Ranges omitted steps of the baseline that the head was about to cause

A range's movement comes from steps that a head has seen. Two steps of limits are known beforehand. Each was measured alone.

| symptom | trace | fix | gain |
| --- | --- | --- | --- |
| `baseline_range_mw` ended at 12.21 MW for a true 12.61, in seed 3001 of the acceptance family `cuts` | The first leases of 966 returning homes were at their defaults, which took 1.1 MW from the offers' baseline. The round 1.3 s later returned it | For three rounds after homes report a lapse together, the baseline's range has all that their limits withhold. Before their first lease it also has the fall to their defaults | The range holds: 10.75 to 13.38 MW. Two reports later it is 0.04 MW wider than before |
| It ended at 12.62 for a true 12.73, in seed 901 | Returned homes' limits grew over three rounds, while their cells' meters were unusable | the same | It ends at 13.08 |
| All three ranges of an absolute target missed as an operator limit ended, by a step of 2.1 MW on 1,200 homes | The limit's expiry was in the table, but no range used it | Offers carry what limits withhold from the homes of a limit that expires within 8 s. It counts as movement, and in full for the net export of slow devices | All three hold. With half of it for the net export, that range still missed |

**On new seeds.** With `checks.acceptance --families cuts --first 7100 --count 3 --homes 3000`, the baseline's range holds in 96.7% of reports, against 94.4% before. No other figure
changes. In the two seeds that were traced, four misses remain about 10 s after 30% of the homes go offline, when the true baseline falls by up to 0.4 MW, probably through their neighbours' limits. One miss, of 8 kW, is
in the report just after their return.

**Cost.** Up to two earlier reports of an absolute target overstate their shortfall before an expiry. The first fix changes no shortfall.

**Not foreseeable.** An operator's command that sets or lifts a limit follows the report of its interval. In four runs with both commands, no other report missed.

**Tests.** `tests/acceptance/test_moving_baseline.py`.

## Limits fall after a mass departure

A trace confirmed those four misses. An offline home's load no longer makes room for export, so the round after the one that finds 30% of the homes offline lowers their neighbours' limits by 0.46 MW.
For three rounds, the baseline's range now has a fall by the last load of homes that went offline together. In seeds 7100 to 7111 it holds in 99.7% of reports, against 98.9% before. No other figure changes.

The estimate itself is up to 0.5 MW too high meanwhile. Meters show how far the devices are above their new limits, and the drift scales that to the offline homes too.
