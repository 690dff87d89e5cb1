# Resistive load was taken for a volt-var curve

**Found by** the independent test of the envelopes.

**Symptom.** Homes with load at a power factor of 1 did not report their curves as disabled. At night, a dispatch of their neighbours' batteries gave 1.109 pu.

**Cause.** All var that differed from the planned power factor counted as a curve's, and so as device power. The voltage without devices lost its rise.

**Fix.** A curve surely owns only the var that it gives at the home's voltage with its running rating, less what a resistive load seems to export.
The rest is `ambiguous_var`, so each row takes the worse owner. Exported var that may be the load's earns no more relief at the lower limit than it gives now.

**Rejected.** Giving that var to the load alone. A curve lags by 10 s, so its var would then make room in the other direction.

**Cost.** Less relief from curves between 0.94 and 0.9565 pu, at homes with much load.

**Tests.** `test_reactive_load_that_is_taken_for_a_curve_makes_no_room` in `tests/envelopes/safety/test_reactive_load.py`, and the test of a resistive load in `tests/envelopes/curves/test_correction.py`.
