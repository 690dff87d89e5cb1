# An impossible reading entered `metered_net_export_mw`

**Found by** the independent test of the gateways. One home's 120 kW changed it from -0.013 to -0.133 MW, while an alarm said that the reading was discarded.

**Cause.** Gateways sum the readings of a cell, and did not know the bound that the head applies to each home.

**Fix.** The register has `possible_load_w`. The CSIP-AUS and SunSpec gateways leave a reading beyond the head's bounds out of the sum.

**Cost.** 4 bytes a home in each register.

**Test.** `tests/gateways/csip_aus/test_readings.py`.
