# Just after an outage, the metered net export overstated offline homes

**Found by** the live promise check. `metered_net_export_mw` counted 195 MW for offline homes whose defaults allow 135.

**Cause.** The dispatcher gave each unmetered home the mean lease of all homes that the offers showed as unreachable. After an outage, those
are mostly homes that have returned and are metered, while the unmetered ones lapsed long ago.

**Fix.** A cell head sends what the live leases of its own unmetered homes add, in a new column of `Metering`, which is not stored. If the meters
count more homes than telemetry shows online, those with the newest leases have returned. The offers still stand for a cell that is cut from its
feeder, and for a shard without a reading.

**Failed attempt.** Scaling the leases of a cell's offline homes by their count left an error of 64 kW in the first row below.

**Measured** on 1,800 homes with 4% offline, in virtual time, against the true net export after 3.6 s:

| largest error | before | after |
| --- | --- | --- |
| six of nine cells return after 10 s | 158 kW | 46 kW, while the homes ramp |
| while the offline homes lapse | 47 kW | 11 kW |

**Cost.** 8 bytes for each cell in a message, and one estimate of the offline homes for each dispatch.

**Tests.** `test_lapsed_homes_stay_on_their_defaults_when_their_cells_return` and
`test_lapsed_homes_stay_on_their_defaults_while_metered_homes_have_no_offers`.
