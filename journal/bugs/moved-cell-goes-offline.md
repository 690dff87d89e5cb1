# A moved cell went offline in the simulator

**Found by** the seeds. A simulated cell that moved to another gateway was offline for up to 6 s. In basic seed 500541, its polled
homes missed a lease, and lapsed 8 to 12 s after the activation.

**Cause.** `ShardSuccession` copied telemetry only between gateways with equal ids.

**Fix.** It also copies each moved home's answers from the gateway that served it. The product is unchanged, so a gateway that
starts without those answers [still lets polled homes lapse](polled-homes-lapse-at-new-gateway.md).

**Test.** `test_homes_stay_online_when_their_cell_moves_to_another_gateway`.

**Cost.** None, because only the simulator changed.
