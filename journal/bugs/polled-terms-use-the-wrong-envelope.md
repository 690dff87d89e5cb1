# Battery terms and their readings used the wrong envelope

**Found by** the seeds. Of 13 that did not recover among seeds 91000000 and later, three had a block on polled homes.

| cause | seeds | effect | fix |
| --- | --- | --- | --- |
| A battery's term was bounded by the envelope that the home held, although it arrives with the next one | 91001005, 91000447 | After an outage, a home's first lease had no term, and later ones lagged its limits by one poll: -1.9 kW of a possible -7.2 | Terms and offers use the envelope of the same lease |
| A battery with no storable energy got no term, although it can stop discharging. Likewise an empty one that charges | 91000447 | 1.8 kW of 4.9 was not used | The energy bounds only the power beyond zero |
| A reading precedes its fetch, but was compared with the fetched envelope. Where only that one had room for the old term, the home counted as ignoring it | 91000845 | Two homes of six had a gain of 0, so direct homes added their 3.6 kW again: 22.5 kW for a target of 18.6, with `expected_mw` at 18.6 | The comparison uses the envelope at the time of the reading |

**Tests.** `test_term_and_offer_are_the_change_inside_the_envelope_of_the_same_lease`, `test_reading_is_compared_with_the_envelope_that_preceded_its_fetch`.
