# A cell whose load alone is below the band offers no decrease: open

**Found by** a rerun of seed 8003384, whose tests compared only its safety failures. It met its last target on 0.4.0.

**How it showed.** For a target of -5 kW, the plant gave -1.6 to -1.9 kW from 72 s on, and reported a shortfall. The lowest voltage was 1.04 pu.

**Cause.** With no device power, one home would be at 0.935 pu. So its cell [withdraws every downward offer](bug-dispatch-ends-relief.md),
although part of its solar power would keep that home in the band. The seed meets its target with that detector disabled.

**No fix was implemented.** Offering a part needs a lower bound on each home's power, which an envelope does not have.

**Expected failure:** `test_plant_meets_its_target_where_only_part_of_the_solar_power_relieves_an_undervoltage`.

## The seed's voltage finding

0.4.0 has it too once its audit loses the exemption for volt-var response: 0.9354 pu at 16 s, and now 0.9335 pu. So it is
[that open bug](bug-volt-var-moves-other-phase.md), and no new one. `test_fixed_response_that_outlasts_its_export_breaks_only_one_true_voltage`
must pass. It allows one excursion, and no active power in that cell at any step beyond a limit.

**Cost.** None, because no fix has landed.
