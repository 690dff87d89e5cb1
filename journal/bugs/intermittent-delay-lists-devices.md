# Intermittent field delay gets healthy devices listed

**Found by** an independent test of tracking.

**How it showed.** With 10 s of field delay for 22 s of every 32, 13 of 2,300 healthy devices were listed after four delays, and 15
after eight. Without delay, none was.

**Cause.** `_find_timely_homes` looks only at the present. A home is timely as soon as its link recovers,
while its device is still at the baseline after an expired setpoint. Miss counts persist across the delays.

**Fix.** A round in which a home is not timely resets the counts of its unlisted devices. An unresponsive device on such a link is not listed until
the link stays fast for five rounds.

**Test.** `test_intermittent_field_delay_gets_no_healthy_device_listed`. It listed 61 devices of 3,000 homes, and now at most 5.
