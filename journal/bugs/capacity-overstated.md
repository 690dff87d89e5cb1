# Capacity over two hours was overstated

**Found by** the endurance benchmark and a bisection on the simulator's devices: `/v1/capacity?horizon_s=7200` was up to 22% high.

**Causes.**

- Extra charging had no energy limit, although it fills the vehicles. A previous day's profile cannot show that.
- Without a profile, the chargers' offers stayed constant, although vehicles finish charging all evening.
- The profile's first point was up to 150 s ahead, which delayed the forecast of a sunset.

**Fix.** A hold draws on 30 minutes of the vehicles' offer. Without a profile, their offers decay with a time constant of an
hour. Both values are assumptions, because telemetry has no vehicle's energy: the simulator's vehicles take about an hour of
extra charging. The profile is interpolated from the previous slot.

**Measured** against a bisection of 2-hour holds on the simulator's devices: 3,000 homes without envelopes, 15 times of day,
both directions. Each entry is the largest error, then the median.

| history | seed 2, before | after | seed 4 with 1,500 chargers, before | after |
| --- | --- | --- | --- | --- |
| none | +20%, -2% | 0%, -25% | +116%, 0% | +1%, -59% |
| one hour | +22%, -1% | +3%, -11% | +117%, +6% | +2%, -23% |
| one day | +41%, 0% | +4%, -3% | +86%, +2% | +1%, -9% |

**Cost.** The medians above. Downward capacity at night is about 10% low with a profile, and 35 to 40% on the first day.

**What remains** is forecast error. On seed 3, one 2-hour value was 6% high, and 30 minutes downward at sunset 11% (15% before).

That had two causes. With batteries at 90% and the profile of an equal day, a hold from 18:00 ended at 84% of its target
(`test_downward_capacity_lasts_until_sunset_with_the_profile_of_an_equal_day`).

- A battery's vacancy was the larger of an estimate and what its charge limit shows. That discards only the low errors, so the total was 10% above the
  measured one. Bounding it by the cells' total raised the end of the hold to 98.8%.
- 30 minutes lay between the computed horizons of 20 and 40, and interpolation overstated it by 3%. There are now eight horizons, with 30 and 60 minutes.
  Others can still be overstated where the curve bends.

Leaving the efficiency out of a battery's vacancy gave only 91%, and was not kept.

In a whole cluster of 1,200 homes, 90% of the upward capacity at 20:00 lasted 7,090 s before, and all of it lasts now. A
downward hold at 19:00 that "lasted 5,470 s" had not run out: one report had a shortfall of 1.01% as chargers took over from
batteries, and the benchmark stops at 1%.

**Tests:** `test_downward_capacity_fits_into_the_vehicles`, `test_chargers_offer_is_not_assumed_to_last_without_a_profile`,
`test_extra_charging_ends_when_the_vehicles_are_full`.
