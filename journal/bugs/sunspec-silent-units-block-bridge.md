# Sleeping inverters behind one Modbus address stopped its batteries

**Found by** the independent test of the gateways. Eight homes delivered 0.5 of 16 kW all night.

**Cause.** Each silent unit was retried every 5 s, and held the shared connection for its timeout of 1 s.

**Fix.** Several silent units are retried in turn, with a pause of three or four times the last unanswered read.

**Cost.** With N silent units at an address, one is noticed up to 5 N seconds after it wakes. Units that fall silent together still block the address once each.

**Test.** `tests/gateways/sunspec/test_isolation.py`.
