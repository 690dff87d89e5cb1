# One lapsed polled home stopped its cell's feedback

**Found by** seed 50005023: five reports in a row omitted an overshoot of 3 kW, on 33 homes. It first failed after the batteries' floor got a margin,
which was not the cause.

**Cause.** No reading was usable for over 20 s, while the meters showed -18 kW for a prediction of -14. A cell's reading was unusable once 1.5% of its homes had lapsed,
so that plan and feedback do not both offset a lapse. But feedback uses only the direct homes' change, which has no polled home's lapse.

**Fix.** Only direct homes' lapses count. The expected number of homes, their load and their baseline include the online polled homes that do not offer.

**Gain.** Feedback runs until the seed's model change, and no report is false. The largest unreported overshoot falls only from 4.3 to 3.8 kW.

**Not fixed.** After a model change, the simulated gateway's meter sums lack each polled home until its next poll. A `MeterReading` has one count for both
kinds of home, so the head cannot tell that from direct homes that have left, and has no feedback in those cells for one poll interval.

**Test.** `test_reports_are_accurate_with_a_block_of_polled_batteries_under_faults`.
