# The tests of frozen readings and of relief were loosened

**Found by** a reading of those commits. Where the product misses a restored limit, that test is an expected failure, and the looser one stays.

| commit | what it loosened | what stands now |
| --- | --- | --- |
| cb27b93 | A high reading among frozen ones no longer had to stop its cell | **Restored, after [a fix](frozen-meters-hide-overvoltage.md).** Its last assertion fails: the other cells also stop, for one round |
| cb27b93, 9449b9c | A frozen cell's neighbours keep 92% of their limits instead of 99% | **Restored,** with that fix. They had kept 98.3% |
| cb27b93 | The other readings were no longer frozen beside a home with a wrong phase | **Restored,** as a second case |
| cb27b93 | Sums of negative limits and defaults replaced a bound on each home | **Restored** for each home, beside the sums, also after a restart of every node |
| cb27b93 | The failover test lost its readings of 1.096 pu, so the new head had its own reason to act | **Restored,** as a second case, but a new head keeps the relief on those readings alone. `test_new_head_starts_from_the_limits_and_defaults_that_relief_left` ends the overvoltage instead, and fails if a new head resets its ledger's limits |
| cb27b93 | The stored defaults no longer had to be unchanged 8 s after a step to 1.2 pu | **Restored, and fails:** every export default is already -1 MW. This is `test_short_overvoltage_leaves_the_stored_defaults` |
| cb27b93 | A true overvoltage replaced a whole cell's constant readings of 1.13 pu | **Restored, and fails:** after one round those readings count as frozen, and export returns. This is `test_feeder_relieves_a_cell_whose_readings_all_stay_above_the_limit`. The true overvoltage has the old bound on each home |
| cb27b93 | Relief settles within 0.045 pu of the limit instead of 0.01 or 0.03 | **Restored, and fails** in 4 of 6 cases: 0.011 pu at noon, and 0.032 to 0.042 in the evening |
| cb27b93 | Realistic relief ends above 1.08 pu instead of 1.09 | **Restored, and fails:** 1.086 |
| 9449b9c | The same with polled homes, 1.07 instead of 1.075; `polled-homes-return` | Undone before 0.4.0, as was the return of self-supply |
| cb27b93 | Limits return within 3% in total, instead of exactly | **Restored, and fails:** 0.13% in total, and 392 W at one home |
| cb27b93 | The test that an undervoltage cancels a dispatched curtailment was deleted | **Restored, after [a fix](dispatch-ends-relief.md).** A new test shows that all import stops |
| cb27b93 | `offline-up` may deliver 6.2 MW for a target of 6, instead of 6 | **Restored, and fails:** 6.08 |
| cb27b93 | Devices may add 0.002 pu to an overvoltage of load alone, instead of nothing | **Restored** for that cell's own devices. For the whole feeder it **fails:** the contract leaves other cells 0.002 pu, and their homes keep limits of 580 W. Two of those three tests were failing before |

## Relief

The failures of relief cost capacity, and take no voltage beyond a limit. With a change bound of zero, the evening cases still settle 0.020 to
0.039 pu inside the limit, so the reserve explains only a part. The rest is not traced. No margin was reduced to pass a test.

A cell of constant high readings is not stopped for good, because one cell's stuck meters would then stop its feeder until their repair.
Meters that saturate in a true overvoltage look the same, and only the other cells' readings then bound that cell.

## Offline homes

In `offline-up`, the head knows the 7,400 offline homes' limits exactly, and their power on defaults to 0.03 MW. It overestimates their power
under the last lease by 0.07 MW after 52 s, and by 0.15 MW after 252 s, so the other homes compensate too much. Their loads change unseen. The sum
rose by 0.07 MW, and a limit that binds probably turns the changes that cancel into a bias too. A fix needs a distribution of each home's load,
learnt from online homes. It was not built.
