# The seeds' coverage test counted a state that it never reached

**Found by** a reading of the checks that changed after a failing run.

| commit | what it loosened | what stands now |
| --- | --- | --- |
| 9449b9c | It added "model change refused" to the reached states by hand | The counter must come from a seed's run. Seed 112 runs a second time, with its change first applied with an empty voltage band, under its faults and every checker |
| 9449b9c | It dropped seed 112 | **Restored.** It passes, and its change now activates |

No seed of 300 reaches a refusal: seeds draw only valid settings, and a scenario's change withholds capacity where `cellvpp model apply`
would refuse. A refusal occurs before any node hears of the change, so faults cannot affect it.

**Tests:** `test_fixed_seeds_pass_and_reach_the_rare_states`, `test_refused_model_change_keeps_the_version_and_the_target`.

**Cost.** None to dispatch, because only checks changed. Their running time was not measured.
