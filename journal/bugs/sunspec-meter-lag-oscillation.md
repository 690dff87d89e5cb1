# A late meter made a SunSpec home oscillate above its limit

**Found by** the independent test of the gateways. With a meter 2 s late, a home under a limit of 0 swung between -2.5 and 4.9 kW, while `is_met` stayed true.

**Cause.** The load was the inverters' present power less the meter's older reading, and all of it was applied each second. The test slowed the battery whenever it added a lag.

**Fix.** `load_estimate.py` bounds the load over a lag of up to 3 s, and moves its estimate only when that is outside the bounds. See [the design](../sunspec-late-meters.md).

**Cost.** A fall of the load that is smaller than the inverters' own recent step can go unseen for 3 s more.

**Test.** `tests/gateways/sunspec/test_meter_trust.py`.
