# One mismatched reading made an open loop look closed

Found by seed 91000718: `delivered_mw` was 3.6 kW, although homes had been sent -2.75 kW.

**Cause.** The dispatcher took any error of `delivered_w` as proof that a shard has a learnt response. But a shard in open loop also states one, after a reading that has
missed its answers. So the report added a correction of 3.8 kW that was not sent yet, and then the whole doubt about the setpoints that this correction would replace.

**Fix.** An estimate counts its cells in closed loop. In open loop, `delivered_mw` stays between zero and the setpoints.

**Test.** `test_delivered_power_of_a_small_plant_is_within_what_its_homes_were_sent`.
