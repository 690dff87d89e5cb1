# The generation limit cut the block of a battery beside solar power

**Found by** the independent test of the gateways. A block of 14 kW gave 6.

**Cause.** `opModGenLimW` was `setMaxW`, which `opModFixedW` needs to be the battery's rating alone.

**Fix.** With a battery, it is at least the sum of the registered ratings.

**Cost.** None.

**Test.** `tests/gateways/csip_aus/test_batteries.py`.
