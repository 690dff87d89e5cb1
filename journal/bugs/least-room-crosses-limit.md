# Leases took a bus across its voltage limit

**Found by** a trace of the public network `smr8` in virtual time: 13:00, 90% solar, loads of 1.1 kW.

**Symptom.** The first leases took a bus from 1.0997 to 1.1003 pu, and the audit passed the run.

**Cause.** Every voltage row had at least 0.0018 pu of room, and at least 0.001 pu for growth, also where the estimate left less. The
audit allowed 0.002 pu above load alone, also across the limit.

**Fix.** A cluster's row has only the room that the estimate gives, and growth leaves all of its doubt unused. The audit allows 0.002 pu
only where load alone is outside the normal band. `test_boxes.py` asserted the old allowance, and now asserts the limit.

**Cost,** on the short scorecard. A bus with no room now stops all power on its feeder that would worsen it.

| town, uneven | before | this fix | and [the summed reserve](upper-reserve-not-summed.md) | and [unread load](unread-load-upper-rows.md) |
| --- | --- | --- | --- | --- |
| solar curtailed at noon, % | 33.9, 39.6 | 33.7, 40.7 | 34.6, 41.8 | 35.5, 42.5 |
| the same with curves | 39.9, 38.9 | 41.6, 45.1 | 45.4, 47.4 | 45.4, 47.8 |
| EV power served in the evening, % | 59.9, 69.8 | 53.9, 68.3 | 53.3, 67.9 | 53.3, 67.8 |
| evening intervals on target, % | 100 | 100 | 100 | 100 |

On `smr8` for 60 s, the crossing is gone, and so is the last 0.8% of solar energy. A bus then stays at load alone's 1.1004 pu for the
whole run, where the longest excursion was 15 s before. 150 seeds from 9660000 pass with the stricter audit.

The cost was [too high in three cases](no-room-stops-feeder.md).

**Not fixed.** A study rests on assumed load, and still relaxes a bus that this load violates, by up to 0.002 pu. Without
that, one undervoltage took a study's import in the feeder's other cells from 7,000 to 8 W a home. Beside a bus that is over
0.2 pu beyond its limit, a study now gives less: 33.5 instead of 49.3 kW in one test network.

**Tests.** `test_devices_add_no_more_than_the_room_of_a_bus_at_its_limit`,
`test_allowance_applies_only_where_load_alone_is_outside_the_band`.
