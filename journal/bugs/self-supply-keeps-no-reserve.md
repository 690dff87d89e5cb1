# Solar that covers its own home keeps no reserve

**Found by** the run of 30,000,000 homes: a cell of 19 homes was at 0.928 pu for 256 s, where load alone gave 0.934.

**Trace.** Feeder 350 of seed 77123 ran alone with the same loads. At 1,245 s, a home at the end of phase B went from 4.5 to 8.1 kW for 256 s.
With that home online, the cell was outside the band for 1.5 s. With it offline, the run gave 0.9313 pu for 0.9382 under load alone, and stayed there.
The full run's finding had 0.9311 and 0.9382. Which homes were offline there was not recorded.

**Cause.** The cell's defaults forbid generation. A plan still takes an export limit of zero as each reachable home's floor, and the reserve for an appliance
applies only above the floors. So homes on the other phases covered their loads, which lowers phase B by 0.008 pu. No reading showed the offline home's load.

**Test.** `test_self_supply_on_other_phases_leaves_room_for_an_appliance` has five homes, and reached 0.922 pu where load alone gives 0.9435.

**Fix.** `reduce_self_supply` lowers those floors until the step rows leave an appliance room. They count power with its sign, so balanced
self-supply stays. Feeder 350 has not run again.

**Cost.** With the other fixes of the rows, `real/lv-feeders` curtails 58.1% of its solar power, for 57.7.
