# A listed battery kept its home's other devices from offering

**Found by** reading the offers while tracing seeds that end off target with unresponsive batteries.

**Cause.** A home's devices share the room inside its envelope in merit order. An unresponsive battery took all of that room before its offer was
withdrawn, so the home's charger and solar offered nothing, although they could deliver it.

**Fix.** `withdraw_offers` passes the room to the home's other devices. During a device's periodic test, it keeps room for the test setpoint.

**Cost.** Solar is curtailed where the target was missed before. Each round with a listed device makes two more passes over the devices.
On the realistic grid of 3,000 homes, neither the error at -1.2 MW (2.0 kW) nor the greatest decrease (10.42 MW) changed.
Until the battery is listed, which takes 20 to 50 s, the plant is still short by its part.

**Test:** `test_solar_offers_the_headroom_of_an_unresponsive_battery`.
