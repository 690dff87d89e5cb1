# A disconnected CSIP-AUS battery was offered, and counted as delivering

**Found by** the independent test of the gateways. `final_mw` was 8 kW for a true 1.9.

**Cause.** `storConnectStatus` was not read.

**Fix.** A battery whose storage is disconnected has no setpoint mode.

**Cost.** None.

**Test.** `tests/gateways/csip_aus/test_batteries.py`.
