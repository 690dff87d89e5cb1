# Final ranges missed steps in the middle of an interval

**Symptom.** On plants of under 100 homes, 3 of 828 final ranges of 30 seeds missed the true mean, by 0.3 to 3.8 kW.

**Cause.** A counter that integrates one sample a second dates a step up to 0.5 s wrong. The range allowed for a wrong time only at steps
near the interval's ends. In all three the power stepped in between, by several times its mean. The meters' 3% also applied to that mean, not to the mean magnitude.

**Fix.** The range adds 0.5 s of the total variation between the ends, in quadrature with the doubt at the ends. Beyond 50 homes it falls with the root of their number: at 600 homes the
median error is only 3 kW for steps of 200 kW.

**Tried.** The same for every step made the median range 0.133 MW wide for steps of 0.2 MW, against a bound of 0.08: a command's own step then counts
in two intervals. Adding the two terms in full gave 0.082, and the same term for any number of homes gave 0.090 with pulses.

**Not explained.** One live report missed by 0.7 MW as leases returned after a long outage, with polled leases of 30 s. One virtual run of such an outage had no miss.

## Three more causes

| seed, with resources | cause | fix |
| --- | --- | --- |
| 91001294 | After an outage, an interval of 1 s lay inside a merged span of 4 s. Only the nearer neighbour bounded it, and that had a step too | Both neighbours do. `test_range_holds_a_part_of_a_merged_span_with_two_steps` |
| 92400018, without resources | Four targets lay inside one merged span, so no neighbour bounded them | Such a range includes its report's predicted one. `test_range_holds_short_intervals_that_only_merged_spans_cover_after_an_outage` |
| 91001350 | The simulator's counters applied new setpoints from an earlier lapse, 0.54 s before their arrival | It first measures the power of the earlier command. `test_change_series_counts_setpoints_from_their_arrival_after_an_earlier_command` |

Measuring that power at the present time failed: the simulator stores setpoints lazily, so they then counted up to a physics step late.
