# Leases could take an MV bus across its limit

**Found by** the author of [an earlier fix](no-room-stops-feeder.md), which gave 0.0018 pu to every violated MV row with load outside the
cells. Its true voltage could be just inside the limit.

**Cause.** Without that room, `ieee-34` delivered 19% of its solar power. One of its MV buses has a reading on only one phase. The estimate
gave the other two the whole range of the unmetered load, 0.917 to 1.04 pu, although that load is balanced and the reading shows it.

**Fix.** An MV row has the least room only if both bounds of N are beyond its limit, as in a cell. At a cell's MV bus, an unread phase is
within the source's or regulator's band, plus the effect of unbalanced power, of the phase that the cell reads. That range is now 0.06 pu
wide, and `ieee-34` delivers all of its solar power.

**Cost.** An MV bus whose estimate still spans a limit stops all leased power that would worsen it. The other four American test feeders
pass their tests.

The estimate has [since changed](unread-power.md).

**The audit** [now checks MV voltages](audit-skips-mv-buses.md) too.

**Tests.** `test_devices_do_not_lower_an_mv_bus_that_may_be_at_its_limit`, `test_estimate_of_unread_mv_phases_encloses_their_ac_voltages`.
