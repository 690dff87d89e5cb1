# A cap that is fetched with a higher limit misses its change

**Found by** seed 731052, in which one home missed its cap's change by 0.5 kW. That seed now passes, by its timing alone. A directed test found more:
60 polled homes that all poll in every round gave -58 and then -37 kW for a target of -30, as an operator limit ended.

**Cause.** A round's caps were chosen under the previous round's limits. A cap is an absolute power, so whatever the new limit added to the baseline was
curtailed too, until the home's next poll.

**Fix.** Caps are fitted to the limits of their own round. That case now stays within 0.2 kW
(`test_caps_make_their_change_under_the_limits_of_their_own_round`).

**Cost.** Sixty seeds with polled homes have the same totals: 1,132 of 2,167 intervals on target, and 66 inaccurate reports. On 600 homes with a target of -1.2 MW,
the mean error in kW, before and after:

| devices | no event | cloud | operator limit | source step |
| --- | --- | --- | --- | --- |
| ideal | 1.0, 1.0 | 2.5, 2.5 | 9.0, 7.9 | 206, 208 |
| realistic | 5.7, 5.7 | 32.4, 31.4 | 78.0, 74.3 | 583, 596 |

**Open,** each with an expected failure in the same file:

- The surplus charging that the new limit ends is still that of the previous round: a miss of 0.4 kW. This was the seed's case. Recomputing it before the
  round would pair new readings with the previous round's weather.
- If a second round precedes the next target, it applies the old `cap_fraction` to the higher offers: -36 to -63 kW for -30, by timing, and -72 to -81 before the fix.
