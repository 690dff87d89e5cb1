# A capped home's last power counted as delivered for good

**Found by** an independent test of clients. After a cloud and a failover, reports said -24 kW for a true -3. After capped
vehicles had left, they said 21.6 kW for a true 0.

**Cause.** At a cap of 0 no reading shows the uncapped power, so the gateway repeated its last estimate beside a fresh reading
age. A head corrects solar by its neighbours' weather, but a new head took the old value for a present one. Nothing corrected
a charger.

**Fix.** The gateway reports the estimate's age in `preferred_age_ms`. A new head gives such solar its neighbours' irradiance.
Where no neighbour shows the power, it expires after two polls like a reading: it is no longer delivered, and the range spans
from no change to the rating. It stays expected, so direct homes do not make up for a possible loss. After 6 to 12 polls the
cap is lifted for a new reading.

**Cost.** A long-capped charger's change is an `unconfirmed` shortfall. With six chargers that gave 9.6 kW, reports delivered 0 with a
range of -2.5 to 12.1 kW; before, they delivered 21.6 with 16.0 to 27.2. For the six solar homes after the failover, the range
is 22.6 kW wide instead of 12.4, and holds the true value. A lifted cap gives nothing until the ramp and a reading have ended.

**Tests.** `tests/control/cell/caps/test_hidden_powers.py`, `test_power_that_a_cap_hides_has_its_age_also_after_a_restart`.
