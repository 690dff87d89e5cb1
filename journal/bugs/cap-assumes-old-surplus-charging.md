# A polled home's cap assumed the charging of its previous limit

**Found by** seeds 31000079 and 731052, which ended about 0.6 kW from their feasible power.

**Cause.** At its export limit, a home charges its battery or vehicle with the surplus solar power. A higher limit ends part of that
charging. The head computed offers and caps inside the sent limits, but from the charging under the held ones. A home that fetched a higher
limit therefore fetched too high a generation cap with it, and missed its part by 409 W for a poll interval.

**Fix.** Offers and caps use the devices' baselines under the sent limits.

**Open.** A round's caps rest on the limits of the round before. A home that polls in the very round that raises its limit still misses
by up to that increase, until its next poll. Seed 731052 showed that, and passes since other changes moved its timing.

**Cost.** 1.2 ms for each update of the offers, in a shard of 20,000 homes of which 70% are polled (median CPU time of 12 updates).

**Tests.** `test_offers_include_the_surplus_charging_that_a_sent_limit_ends`, and seed 31000079 in
`test_plant_meets_its_target_after_every_fault_has_ended`.
