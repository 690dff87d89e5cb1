# An interrupted CSIP-AUS poll hid a cancelled block, or counted one that never began

**Found by** the independent test of the gateways. Reports were wrong by 8 kW for a poll interval.

**Cause.** Blocks counted as held once their controls were issued, even by a request for the program list, whose reply has none.

**Fix.** They count once the control list is served.

**Cost.** None. If that one reply is lost, reports are still wrong until the next poll.

**Test.** `tests/gateways/csip_aus/test_batteries.py`.
