# An unknown load counted as 0 W in caps, baselines and meter readings

**Found by** an independent test of CSIP-AUS clients, with four homes of 4 kW of solar and 3 kW of load.

| meters | before | after |
| --- | --- | --- |
| the site's sample is 6 s older; export limit 1.5 kW | -11.5 kW for a target of -4, reported as -4 | -4.0 kW, metered as -4.0 |
| no site meter; the same limit | the same | the same |
| the site meters fall silent | net export -23 kW for a target of -11, metered as -11 | -11 kW, and null |
| the device meters fall silent under caps | baseline 6 kW too high; -8 kW metered for -6 | no error in either |

**Cause.** One field served two purposes. Leases need a load that is measured or unknown, while offers need the best estimate,
and took 0. The gateway also reported a device's power as the site's, and a site's export as the devices' power.

**Fix.** `gateways/csip_aus/loads.py` has the table of cases. The estimate travels in `estimated_load_w`, which no lease uses. With a
device reading it keeps the uncapped power at that reading, so a cap removes no more than was asked. `estimated_home_count` keeps
such homes from making `metered_net_export_mw` look measured. The baseline now also counts load against a polled home's import
limit, as its caps already did. A silent meter's last sample no longer expires the other meter's reading for one poll.

**Rejected.** Leaving estimated homes out of `home_count`: their change is measured, and their cell would lose its feedback.
Remembering the lower bound on the load: a reading during a ramp would leave a wrong load for ever.

**Cost.** `metered_net_export_mw` is null while over 5% of the homes have no site reading. Limits are unchanged. The last load does
not expire, so a net-export target misses the load changes of a home whose site meter stays silent. A home with no reading at all
follows the sun of its shard's direct homes, and without those still counts at its rating.

**Tests.** `tests/gateways/csip_aus/test_loads.py` has all 16 states of the two meters; `tests/control/cell/test_estimated_loads.py`.
