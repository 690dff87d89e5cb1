# New mRIDs hid the block that a CSIP-AUS battery held

**Found by** the independent test of the gateways. Reports counted 0 for a true 12 kW, and the batteries then left the block.

**Cause.** The battery's meter was known only by its mRID, or by drawing power.

**Fix.** It is also the only meter that shows the held block's power.

**Cost.** None. A battery that does not show that power stays unknown until it charges.

**Test.** `tests/gateways/csip_aus/test_batteries.py`.
