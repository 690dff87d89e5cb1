# With a store of 0.6.0, corrected rows left two SunSpec homes refused

**Found by** the independent test of the fixes to the gateways. The rows were exchanged under 0.6.0, and corrected during the upgrade. Neither home got a lease.

**Cause.** A record without an address claimed its serial number at every address, although 0.6.0 stored whichever inverter answered.

**Fix.** Only a record with an address claims a serial number.

**Cost.** As in 0.6.0, an exchange of addresses goes unnoticed if it happens before the inverters first answer the upgraded gateway. The store cannot distinguish that from corrected rows.

**Test.** `tests/gateways/sunspec/test_unreachable_devices.py`.
