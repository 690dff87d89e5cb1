# Unknown or weak sun counted as night

**Found by** the independent test of the envelopes, and by the review of the known issues.

**Symptom.** At noon, a gateway sent its solar systems' available power as unknown. Batteries got the room of those homes' defaults, and the voltage stayed at 1.115 pu.
A sky below a tenth of clear had the same effect at a first start.

**Cause.** Validation turned unknown into 0. The rows then counted ten times the brightest roof's recent peak, for every roof.

**Fix.** Validation marks such a home as `is_solar_hidden`. The rows count every rating while any roof reports over 0.5% of its own.
A system that is offline or hidden counts as dark only if half of the shard's systems report darkness, because a few may have tripped.

**Cost.** Solar defaults are reserved from the first light at dawn, and all night in a shard where most systems have no reading.

**Tests.** `tests/control/cell/test_peak_sunlight.py`.
