# Capacity counted the batteries of a dead gateway

**Found by** an independent test of the gateway protocol: `stored_mwh` was unchanged 60 s after a gateway had stopped.

**Cause.** Offers took each cell's energy from the last telemetry of every gateway, however old.

**Fix.** They count only the gateways that are in contact, as for power.

**Cost.** None: no plan reads these two fields.

**Test.** `test_capacity_omits_the_batteries_of_a_silent_gateway_until_it_returns`.
