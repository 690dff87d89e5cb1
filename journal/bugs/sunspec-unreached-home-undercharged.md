# A SunSpec home that was never reached was charged only its default

**Found by** the independent test of the gateways. Two unlimited inverters exported 7 kW under a limit of 3 kW that was met.

**Cause.** Such a home was reported as offline, and a head ignores an offline home's default and faults.

**Fix.** A home that the table lacks, or that has not answered since the start and can exceed its default, is lapsed and accepts no lease. It is charged at its ratings or `power_on_w`, with an alarm.

**Cost.** Its neighbours lose that capacity until it answers.

**Test.** `tests/gateways/sunspec/test_unreachable_devices.py`.
