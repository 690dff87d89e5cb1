# The audit timed a curve's lag from an excursion of load alone

**Found by** seed 93003965 (V18), and traced by the design review. A cell was 0.0024 pu above a lowered limit for one step, after a new head energised an inverter.

**Cause.** A curve may lag for 10 s. The audit counted them from the start of the cell's excursion, which load alone had begun 85 s earlier on another phase.
The known issue's description was wrong: the seed has no polled home.

**Fix.** Only the time in which the cell is too far out counts. The settled curves must still be safe, and the emergency band still applies.

**Cost.** None. **Tests.** `test_curve_may_lag_in_an_excursion_that_load_alone_began`, and the seed.
