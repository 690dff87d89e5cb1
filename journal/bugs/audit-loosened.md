# The audit of voltages and ratings was loosened after failing runs

**Found by** a reading of those commits. "Restored" means that the rule is again the one before that commit.

| commit | what it loosened | what stands now |
| --- | --- | --- |
| 4fa6cf2, 0ef41b7 | Devices could add current to a branch that load alone overloads, by lowering its voltage | **Restored** for cells and feeders: `test_import_may_not_add_current_to_a_branch_that_load_alone_overloads` |
| 5ec7f9d | The live box passed if it held under any of three recent volt-var responses | **Restored:** `test_weaker_recent_response_excuses_no_box_that_the_strongest_breaks`. Its three seeds pass, now that gateways disable that response |
| c751e95 | Absorption that outlasted its export was no violation | **Gone** with [the whole exemption](volt-var-moves-other-phase.md) |
| 6e31819 | An added home had no load before the change, which excused limits for 12 s and steps for 48 s | **Restored:** `test_added_home_never_had_a_load_of_zero`, `test_added_home_has_no_earlier_load_that_excuses_its_neighbour`. Seed 8001746 passes |
| 6e31819 | The other homes' load history survives a model change | Kept. Those are true loads, and the rule is that of any other round. Without them, a change turned an ordinary load step into a violation. An older load excuses nothing: `test_inherited_load_excuses_a_limit_only_while_a_reading_can_show_it` |
| 92bbb73 | The seeds' box counts the absorption that homes hold at a model change | Kept. The old check solved a state that did not exist. Homes that hold none get none: `test_new_model_counts_only_the_absorption_that_homes_hold` |
| fe4fda3 | A disobedient home's absorption is no relief | Kept: zero limits failed the old check. Its obedient neighbour must still relieve: `test_obedient_home_must_relieve_an_excursion_beside_a_disobedient_one` |
| 26d058c | An old default stops counting once the home has settled on a lease that replaced it | Kept: the old check failed right ledgers. A home that still follows it fails: `test_home_that_reports_a_lower_default_as_settled_and_keeps_the_old_one_breaks_p1` |

## Measured

Of seeds 9,810,000 to 9,810,299, none failed before these changes and those to [the reports](report-checks-loosened.md) and
[the grants](flaws-not-caught.md), and none after them. The 74 with curves ran again after 5ec7f9d was undone.

## What now fails

Load alone takes one transformer to 118.8% of its rating. Batteries in another cell import, the feeder's voltage falls, and the same
load draws 121.2% for over 30 s. A cell's flow rows bound only the power through its own branches, so no row sees that. A fix would lower
the cell's tolerance for a voltage drop to zero, which stops import on its whole feeder. It is
[fixed for LV branches](import-beside-overloaded-branch.md).

**Cost.** None to dispatch, because only checks changed. Their running time was not measured.
