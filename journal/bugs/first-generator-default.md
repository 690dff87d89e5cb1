# A home's first generator was added under a default that allowed self-supply

Found by seed 8052485: the stored default of 0 W permitted 1.1055 pu.

**Cause.** Only homes with a generator got the default that forbids generation, and a feeder with unchanged physics was ready
without a check.

**Failed attempt.** Waiting for every such home's acknowledgement let one offline home block any addition of solar systems.

**Fix.** Every home whose generation is withheld stores that default, with or without a generator. A change waits only for a home
that gets its first generator and is still charged more, in its default or in a lease.

**Cost.** After an upgrade, such homes store one new default. One that has been offline since then blocks its own first generator.
Device power was the same to 0.1 kW with and without the fix, on three realistic three-phase grids of 1,200 homes at 12:00 and 19:00.

**Tests.** `test_first_generator_waits_for_the_negative_default_of_its_home`, and the seed in `test_safety_seeds.py`.
