# Caps were chosen from readings that did not show the capped power

**Found by** an independent test of clients, with six CSIP-AUS homes and no fault.

| it showed as | cause | fix |
| --- | --- | --- |
| -24 kW for a target of -6, reported as on target | A net reading stood for the solar power, but `opModGenLimW` bounds the gross power. | Device meters are split by sign. A home whose readings do not separate its kinds offers nothing. |
| 21.6 kW delivered with no vehicle | Household load reached the import limit, so the charger's rating was offered. | An idle charger asks for capacity, but offers nothing. |
| 21.6 kW delivered for a true 9.6 | `opModImpLimW` includes the load, and the head gave all of it to the charger. | The gateway says so in `import_limit_includes_load`, and the head subtracts the load. |

**Cost.** Homes with only a site meter, with a battery, or with one meter for both solar and a charger take no part of a
target. Serving their caps as export and import limits could bring them back; it was not tried.

**Tests.** `tests/gateways/csip_aus/test_offers.py`, `test_load_takes_its_part_of_an_import_limit_that_includes_it`.
