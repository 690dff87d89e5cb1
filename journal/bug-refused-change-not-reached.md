# The seeds' coverage test counted a state that it never reached

**Found by** a reading of the checks that changed after a failing run.

| commit | what it loosened | what stands now |
| --- | --- | --- |
| 9449b9c | It added "model change refused" to the reached states by hand | The counter must come from a run. A watched cluster is given a model with an empty voltage band, and must keep its version and meet a target |
| 9449b9c | It dropped seed 112 | **Restored.** It passes, and its change now activates |

No seed of 300 reaches a refusal: seeds draw only valid settings, and a scenario's change withholds capacity where `cellvpp model apply`
would refuse. A refusal occurs before any node hears of the change, so faults cannot affect it.

**Test:** `test_fixed_seeds_pass_and_reach_the_rare_states`.

**Cost.** None to dispatch, because only checks changed. Their running time was not measured.
