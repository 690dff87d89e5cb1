# A CSIP-AUS battery delivered 187% of a block

**Found by** the independent test of the gateways. Its client posted the voltage after the powers. Reports showed 100%.

**Cause.** The reading had the time of its oldest sample, the previous voltage. So the block's power became the baseline, and the change was added again.

**Fix.** A reading is free of a block only if its period up to the newest power is.

**Cost.** None.

**Test.** `tests/gateways/csip_aus/test_batteries.py`.
