# Export on a third phase deepens a feeder's overload

**Found by** seed 9650604, once its volt-var response was disabled: envelopes permit 109.2% of a derated feeder's rating, where load
alone gives 108.7%.

**Cause.** Load on two phases overloaded the conductor that they share behind delta windings. The third phase got 2.7 kW of export,
which does not relieve that conductor. We infer that it shifts the neutral, and so the angle between the two currents.

**Fix.** While one or two conductors are overloaded, a phase that one of them does not feed gets no export room beyond its defaults.
The first fix covered only one. With other limits, the same seed then reached 118.5% beside two, where load alone gave 117.4%.

**Not covered.** With all three overloaded, each phase's export relieves one of them, and may raise another as slightly. Stopping it
would keep the larger overload.

**Cost.** That phase's export, while the overload lasts.

**Test.** `test_export_has_no_room_on_a_phase_that_relieves_no_overload`, and the seed.
