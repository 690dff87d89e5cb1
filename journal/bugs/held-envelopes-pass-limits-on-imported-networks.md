# Held envelopes slightly passed a limit on two imported networks

**Found by** `cellvpp seeds --first 98000000 --count 400 --resources --variants`. Both findings were of the worst case of the held envelopes.
Both appeared during a model change, which caused neither.

## 98000081: 100.4% of a rating, where load alone is at 99.7%

**Cause.** A load of 7.3 kW nearly filled phase A of a spur. Export on phase C of the same cell lowered phase A from 0.9644 to 0.9576 pu, so the load drew more
current. Only import had a ceiling for that. The audit excuses export only beside a branch that load alone fills.

**Fix.** A *joint ceiling* in `full_branches.py` bounds import and export together, where read loads nearly fill a branch and do not surely overload it.

The first attempt reused the import ceiling's test for a sure overload, and the seed still failed. A flow includes its branch's losses, so dividing it by the voltage
below the branch gave 101.4%. The joint ceiling uses the parent's voltage. A transformer has no parent, so its bound starts early, by its own voltage drop.

**Cost.** Only while read loads are within a few percent below a rating. In the test's cell, export on the other phases is 29 kW up to a loading of 94.7%,
1.8 kW from 96.9 to 99.9%, and 29 kW again from 100.7%.

At first the ceiling also bounded other cells' export, and MV branches. One nearly full branch then stopped its whole feeder, which only the scorecard showed:

| solar curtailed | no joint ceiling | for the whole feeder | for its own cell |
| --- | --- | --- | --- |
| EPRI ckt5 | 4.7% | 91.9% | 4.7% |
| SMART-DS p1rdt12732 | 39.0% | 47.3% | 39.0% |

**Not covered.** Other cells' export, and MV branches. Nor is a branch that only unread loads fill: their bound fills many branches, and a ceiling for it would stop the export of their feeders.

**Test.** `test_export_does_not_overload_a_phase_that_load_nearly_fills`.

## 98000165: 1.0716 pu for a limit of 1.07

**Cause.** An error of the seeds' checker. Every live lease of the cell commanded 500 var per kW. A new head had no telemetry of that gateway, and sent a frame with no lease
and no ratios. Homes ignore such a frame, but the checker took its ratio of 0 for the earlier leases.

| the same corner | audit | OpenDSS, on the seed's own script |
| --- | --- | --- |
| with the checker's ratio of 0 | 1.0716 pu | 1.0716 pu |
| with the ratio that the leases had | 1.0509 pu | 1.0509 pu |

**Fix.** `LiveEnvelopes` keeps each ratio with its lease, also through a model change. A home without a live lease now absorbs nothing in the check, which is
stricter: it used to keep the last frame's ratio.

**Test.** `test_absorption_lasts_until_its_lease_ends_or_another_is_sent`. `test_held_envelopes_keep_the_limits_of_an_imported_network` runs both seeds.
