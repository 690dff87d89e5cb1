# The CSIP-AUS gateway used the first model's timing

**Found by** an independent test of the gateway. After `model apply` lowered `settle_s` from 150 to 5, a limit of 1,600 W was
met while the inverter exported 3,236 W. If the first polled home came from `model apply`, the gateway never started.

**Cause.** It read `[timing.polled]` and the nominal voltage from its data directory, which only has the first model. It also
ignored a cell's own nominal voltage.

**Fix.** `HomeRegister` has two optional fields with both, sent only to gateways of polled homes. The gateway uses the timing of
the newest version that a head has polled, with no restart.

**Cost.** It serves no client until a head has polled it.

**Tests.** `test_timing_and_nominal_voltage_follow_the_polled_register`, `test_register_has_the_polled_timing_and_the_nominal_voltages`.
