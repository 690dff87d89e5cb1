# Commanded absorption hid a load's reactive power

**Found by** an independent test of envelopes. On CSIRO network J at noon, with default settings and no fault, the limits permitted
1.1004 pu. The true voltage stayed at 1.092 pu.

**Cause.** A meter reads the sum of the load's and the inverter's var. The estimate gave the load its planned power factor, and the
inverter the rest. J's loads are capacitive, so they looked like inverters that absorb less than commanded. Once homes exported, N was
1.076 pu at a bus where load alone gives 1.087 pu, and the rows still counted the whole commanded absorption. No voltage reading shows
this error, because the sum is right. An inductive load had the opposite error, which overstated the lower row, even with no command.

**Fix.** Each voltage row of both tiers takes the worse of two divisions: the old one, and one in which inverters absorb exactly as
commanded. That takes one more power flow in a round where they differ.

**Cost.** Solar energy curtailed at noon, in 120 s of virtual time with the default seed:

| grid | before | after |
| --- | --- | --- |
| CSIRO J | 52.1%, with 2 voltage violations | 61.4%, with none |
| 2,000 homes on three phases, ideal field | 23.0% | 23.0% |
| the same, realistic field | 41.0% | 39.8% |

**Not changed.** An independent test then overloaded a transformer to 113% with loads at a power factor of 0.5, so each
branch's rating row takes the division with more var too (`test_inductive_load_of_an_exporting_home_stays_in_the_rows_of_the_ratings`).

**Tests.** `test_reactive_load_of_an_exporting_home_makes_no_room`, `test_load_at_the_planned_power_factor_loses_no_room`.
