# A cell whose load alone is below the band offers little decrease

**Found by** a rerun of seed 8003384, whose tests compared only its safety failures. It met its last target on 0.4.0.

**How it showed.** For a target of -5 kW, the plant gave -1.6 to -1.9 kW from 72 s on, and reported a shortfall. The lowest voltage was 1.04 pu.

**Cause.** With no device power, one home would be at 0.935 pu. So its cell [withdraws every downward offer](dispatch-ends-relief.md),
although part of its solar power would keep that home in the band. The seed meets its target with that detector disabled.

At first no fix was implemented.

**Expected failure:** `test_plant_meets_its_target_where_only_part_of_the_solar_power_relieves_an_undervoltage`.

## The seed's voltage finding

0.4.0 has it too once its audit loses the exemption for volt-var response: 0.9354 pu at 16 s, and now 0.9335 pu. So it is
[that open bug](volt-var-moves-other-phase.md), and no new one. `test_fixed_response_that_outlasts_its_export_breaks_only_one_true_voltage`
must pass. It allows one excursion, and no active power in that cell at any step beyond a limit.

**Cost.** None, because no fix has landed.

## A part of the range

An offer needs no lower bound in the envelope. Such a cell now offers the fraction of each device's range at which its worst row ends, as beside a weak bus.
It counts three quarters of its own relief, and none from other cells, which keep their offers. Seeds 47000188 and 52000434 deliver -8.6 and -12.5 kW instead of
-6.3 and -6.9. They still fail, for -13.1 and -17.6 kW: the recovery check demands all power inside the envelopes, including what would take the bus below the band.

**Test.** `test_offered_decrease_leaves_the_voltage_inside_the_band`.
