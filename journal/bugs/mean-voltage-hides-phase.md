# A mean voltage counted as a reading of every phase

**Found by** the independent test of the envelopes.

**Symptom.** Three-phase homes reported a mean of 0.971 pu beside unbalanced silent homes. Leases took one phase from 0.970 to 0.911 pu.

**Cause.** The mean's residual bounded each phase within the meter's error, which cancelled the bound on silent load.

**Fix.** Such a reading reaches each phase as if across a branch, whose distance is what unbalanced unread power can put between that phase and the mean.
So it also weighs less than a single-phase reading. Silent three-phase homes are balanced, and add nothing to that distance.

**Failed attempt.** The first form also counted an imbalance between the halves of a centre-tapped winding, which are one MV phase. That raised curtailment on the two American feeders from 12.5 and 8.3% to 37.7 and 19.8%.

**Cost.** With only means, balanced and unbalanced single-phase silent load look the same, so both count at about their bound.
That test's street now stays at 0.967 pu, of 0.970 with load alone. With the same load balanced it stays at 1.018 pu, where its chargers had taken it to 0.971.

**Tests.** The tests of a mean voltage in `tests/envelopes/safety/test_unread_power.py`.
