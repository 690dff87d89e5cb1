# A CSIP-AUS inverter that read 0 V never returned from a stop

**Found by** the independent test of the gateways. Its stop was not met, and the lift did not reach it.

**Cause.** A head takes a home with an implausible voltage as offline, so it kept the stop's default.

**Fix.** A voltage of at most 10 V is that of a disconnected phase, and is unknown.

**Cost.** None.

**Test.** `tests/gateways/csip_aus/test_stops.py`.
