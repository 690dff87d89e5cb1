# An inverter's voltage without a phase overrode a three-phase site meter

**Found by** the independent test of the gateways. 256 V at its terminals curtailed the cell, and 415 V took the home offline.

**Cause.** It was dropped only beside phases of the same role.

**Fix.** The site meter's phases replace it too.

**Cost.** None.

**Test.** `tests/gateways/csip_aus/test_voltages.py`.
