# A failover with one offline home stopped a feeder's solar power

**Found by** an independent test of the envelopes. A farm on a weak line went offline, and then its cell head was killed. The other 30
homes' export fell from 84.8 to 25.0 kW until the farm returned.

**Cause.** A new head counted every load that it had not read itself at the planning bound. That left the farm's rows no room, and
a row that may be at its limit stops its feeder. Last loads were logged only for homes under an import limit.

**Fix.** `OfflineLoads` now has every home that was read and no longer is, and a new head's estimate continues from it. As under the
old head, limits grow only as far as is safe at the planning bound. On real processes, the 30 homes export 88.3 kW after the failover.

**Cost.** A log entry of 8 bytes per offline home, in each round in which that set changes. The format is unchanged.

**Not covered.** A load still counts at the planning bound if it was never read, if its home went offline during the failover, or
before an upgrade from 0.4.0, which logged no loads. `test_offline_home_that_was_never_read_leaves_export_in_other_cells` is expected
to fail: the other 30 homes export 21.9 kW instead of 82.5 kW.

**Test.** `test_new_head_continues_from_the_last_loads_of_offline_homes`.
