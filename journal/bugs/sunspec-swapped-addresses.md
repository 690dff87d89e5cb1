# Two SunSpec inverters that exchanged addresses were driven for the wrong homes

**Found by** the independent test of the gateways. An emergency stop was met while its inverter generated 2,575 W under the other home's lease.

**Cause.** Any other identity counted as a replacement, also one that was stored for another home.

**Fix.** An inverter with another home's maker, model and serial number is refused. The store now has the address at which each answered, so a corrected table ends that claim.

**Cost.** Of two new inverters with the same non-empty serial number, the later is refused.

**Test.** `tests/gateways/sunspec/test_unreachable_devices.py`.
