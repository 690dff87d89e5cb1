# An offline home kept a low last load

**Found by** the independent test of the fixes to envelopes.

**Symptom.** 20 of 40 homes went offline at 200 W, and all loads rose to 2.5 kW. A dispatch then held their transformer at 107.5%.

**Cause.** The fix of [the decay](offline-load-decays.md) removed the movement toward the shard's mean in both directions.

**Fix.** In each sample, a last load below the mean of the shard's accepted readings rises by 1% of the gap. It never falls.

**Cost.** A home that stays offline through a peak keeps about that peak's mean load reserved.

**Not covered.** As in 0.6.0, the reserve lags a fast rise of load: that transformer reaches 104.5%, and is below 100% a minute later. A new head starts again from the last reading.

**Test.** `test_offline_load_rises_toward_the_shards_mean_and_never_falls` in `tests/control/cell/leasing/test_readings.py`.
