# One false load reading stopped all import on its feeder

**Found by** the independent test of the fixes to envelopes.

**Symptom.** One meter reported 250 kW for a true 0.5, and then no load. The import limits of three other cells fell from 200 kW to 0, also after a restart.
A polled home with no load reading and a false net import had the same effect at once.

**Cause.** The sampler and the log stored each load before `UnconfirmedReadings` had judged it, and a last load no longer decays.
The screen also skipped the load that a polled home's net import shows.

**Fix.** Both store only the loads that the screen accepts. The screen also judges a load that a net import shows.
A load over the threshold that the net power does not show is never confirmed, so it is not stored either.

**Cost.** A true load over 20 kVA is not reserved if its home goes offline before the load is confirmed. Its previous reading is.

**Not covered.** A false load that was once confirmed stays until the home's next accepted reading.
The net import of a direct home with no load reading is not screened, as in 0.6.0.
Neither is a false load beside a true net power, for as long as that reading lasts.

**Tests.** The tests of unconfirmed loads in `tests/control/cell/leasing/test_readings.py` and `tests/control/cell/test_load_memory.py`.
