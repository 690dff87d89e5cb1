# An idle CSIP-AUS battery served less of a block that it already held

**Found by** the independent test of the fixes to the gateways. A battery with 120% of a block's energy got a lower power at the next poll, before the block began.

**Cause.** The reserve check counted a held block's power from the last state of charge, also if the block had not begun. A control's start is rounded down, so a block preceded itself.

**Fix.** Held and earlier blocks count only from the first start to the last end.

**Cost.** None.

**Test.** `tests/gateways/csip_aus/test_batteries.py`.
