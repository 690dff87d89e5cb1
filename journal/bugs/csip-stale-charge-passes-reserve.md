# A block took a CSIP-AUS battery below its reserve

**Found by** the independent test of the gateways. It ended at 8.81% for a reserve of 10%.

**Cause.** The head's term rested on a state of charge that was one poll old, divided by a shorter horizon.

**Fix.** The gateway limits each control to the power that the energy above the reserve sustains until its end, less the discharge since the last status.

**Cost.** None.

**Test.** `tests/gateways/csip_aus/test_batteries.py`.
