# CSIP-AUS batteries left a block if their export limit rose during it

**Found by** the independent test of the gateways. They were taken as unresponsive, although they delivered all 10 kW.

**Cause.** The block's lowest limit included old envelopes, so the battery's export looked like solar power at a limit.

**Fix.** It has only the block's own terms. The envelope's history is kept separately.

**Cost.** None.

**Test.** `tests/gateways/csip_aus/test_batteries.py`.
