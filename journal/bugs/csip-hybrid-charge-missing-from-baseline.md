# The baseline omitted a hybrid inverter's charging

**Found by** the independent test of the gateways. `baseline_mw` was -11.8 kW for a true -28.5.

**Cause.** The device power was clipped to the solar range, and the battery's was unknown, which counts as 0.

**Fix.** A battery without its own meter reports the remainder as its preferred power, with no range.

**Cost.** None.

**Test.** `tests/gateways/csip_aus/test_batteries.py`.
