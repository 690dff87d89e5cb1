# Settings were ignored, with exit code 0

**Found by** the independent tests of input files and of the documented commands.

| case | cause | fix | test |
| --- | --- | --- | --- |
| `model apply --settings` said that nothing differed, for a new `grid.network` | only the argument was read | the key takes effect, with paths relative to the file; a key that cannot is refused | `tests/model/test_grid_settings.py` |
| a run passed although its `apply_model` event had a misspelt key | the player printed the refusal and went on | keys and paths are checked before the run; a change that is not active at the end fails the run | `test_bad_scenario_gets_one_error_and_changes_nothing`, `test_run_whose_model_change_does_not_play_fails` |
| a study gave 250.7 kW of export, and 235.9 with the documented default stated | studies had their own `source_tolerance_pu` of 0 | studies use a cluster's defaults | `test_default_planning_is_that_of_a_cluster` |

**Cost.** Default studies get lower limits: 6% less export on the example network, and 28% less on CSIRO J at 0.5 kW a home, whose voltage is 1.094 pu with no device.
`source_tolerance_pu = 0` or `--source-voltage-pu` gives the old ones. `benchmarks.ac_safety` and the pandapower cases, whose figures are for an exact source, now state it.
