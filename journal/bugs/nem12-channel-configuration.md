# A NEM12 channel's absence hid load

**Found by** an independent test of meter data.

| file | effect | fix |
| --- | --- | --- |
| E2 is installed on day 3 | Days 1 and 2 were a gap, and E1's 4.4 kW became the bound's share of 3.3: 108 kVA on 100. | A channel is 0 on a day whose `NMIConfiguration` omits it. That day's record must be of a channel that lists it on other days; a first version trusted any record, and read a second meter's gap as 0. |
| E2 has a real gap | Likewise. | The other channels' sum is a lower bound. |
| `E1E2` is listed, and E2 has no record | It counted as 0 with no note: 66 kW of limits where a gap gives 16. | The meter's readings are a lower bound, like a net meter's, with a warning. |

**Cause.** The reader used `NMIConfiguration` only to forbid replacements.

**Cost.** A download that omits a listed channel now gets at least its share of the load bound: 16 instead of 66 kW in that test.

**Tests.** The last four in `tests/grid/series/test_nem12.py`, and
`test_gap_of_one_channel_gives_no_more_import_than_the_other_channel_allows`.
