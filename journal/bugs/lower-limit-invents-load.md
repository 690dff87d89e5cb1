# A lower export limit created an estimated load

**Found by** an independent test of the load estimate, which had introduced it. After an operator limit on four capped homes without a site
meter, reports metered -9 kW for a true -6 kW.

**Cause.** The bound `load >= device - export limit` paired the present limit with a reading from before it. The cap then hid the device,
so the estimate was kept. The import bound, a lapse and a lower default had the same flaw.

**Fix.** Each home keeps the last 8 limits that a lower one replaced. The bounds use the highest limit since one ramp before the reading began.

**Failed attempt.** A single peak with the time of the last decrease never expires while the limit falls at every poll.

**Cost.** 128 bytes per home in the gateway. A lower limit reveals a load only with the first reading that begins after its ramp.

**Tests.** `test_lower_*`, `test_lapse_and_lower_default_*` and `test_export_limit_that_falls_*` in `tests/gateways/csip_aus/test_loads.py`.
