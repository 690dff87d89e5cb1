# The CSIP-AUS gateway believed a reading that its client had marked as questionable

**Found by** an independent test of the gateway. A failed site meter posted 0 W with `qualityFlags` = 0010, and a limit of 3 kW was `is_met` under 4 kW of load.

**Cause.** The gateway never read `qualityFlags`.

**Fix.** A questionable or forecast reading counts as no reading.

**Cost.** Such a home is treated as one with a silent meter: its load is the planning bound, 8.9 kW in that case.

**Test:** `test_questionable_or_forecast_reading_is_no_measurement`.
