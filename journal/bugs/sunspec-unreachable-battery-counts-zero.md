# A silent SunSpec battery counted as a measured 0 W

**Found by** the independent test of the gateways. A true 16.1 kW was stored as 8.9, with a range of 6.9 to 10.9.

**Cause.** The home stayed online through its solar inverter, while the battery's timer kept its setpoint.

**Fix.** The home is offline, and its counters have a gap, for `settle_s` after the battery's last answer. Heads already bound an offline home.

**Cost.** It gets no new lease in that time.

**Test.** `tests/gateways/sunspec/test_unreachable_devices.py`.
