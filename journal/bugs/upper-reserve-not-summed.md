# The reserve covered a load's start or a load's end, not both

**Found by** a review of the change bound, in [safety-seeds.md](../safety-seeds.md).

**Symptom.** On three phases, a load that ends raises its own phase, and one that starts raises another. Together they exceeded the
reserve of the step and coincidence rows.

**Cause.** `StateEstimator.estimate_state` took the larger of the two effects.

**Fix.** It takes their sum, on both sides.

**Cost.** About 1 point of solar energy at noon, and 2 to 4 with curves. See [the table](least-room-crosses-limit.md).

**Test.** `test_upper_reserve_covers_a_load_that_starts_as_another_ends`.
