# CSIP-AUS batteries left a block if their export limit rose during it

**Found by** the independent test of the gateways. They were taken as unresponsive, although they delivered all 10 kW.

**Cause.** The lowest limit was the minimum over the whole block, so the battery's export looked like solar power at a limit.

**Fix.** Each fetch's limits count only while they can affect the reading. A reading that spans the rise is compared with each limit less the battery's power under it.
A first attempt counted only the block's own terms. It failed the script, because the head's export term rises too.

**Cost.** 72 bytes a home. The stored minimum of 0.6.0 is migrated.

**Test.** `tests/gateways/csip_aus/test_batteries.py`.
