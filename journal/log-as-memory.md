# The log is a head's memory

**Problem.** Nine known issues had one cause: a new head guessed what its predecessor knew. It dated commands by wall clocks and then tried nine
other ages against the first meter reading. It rebuilt a posterior from its mean, and paused learning. It gave the logged *number* of offline homes to
arbitrary homes, by a golden-ratio order. The dispatcher pieced its table together from reports, beacons and a wall clock. With a cell head killed every
8 s, the median error of `expected_mw` was 13.7%, against 3.4% without.

**Decision.** Heads log the evidence itself, with times that a successor can bound, and every head starts by decoding it. The estimators are unchanged.
The owners are `host/log_clock.py`, `cell/tracking/memory.py`, `cell/evidence/memory.py` and `estimation/memory.py`.

## Options

| part | planned | built | why |
| --- | --- | --- | --- |
| clock | one continuous log clock, pushed in entries and heartbeats | each entry has its head's monotonic time, and replicas measure offsets by round trips | A pushed time is only a lower bound, so a delayed message would let resumed setpoints outlast their target. Followers also apply entries late. A continuous clock adds each handover's error without recording it |
| tracker | every replica runs the observer on logged readings | the head logs its posterior, as float16 without dead candidates, and four samples | No follower does estimation work, and no replica's state depends on floating-point results. It costs 0.013 bytes per home-second more than the old mean |
| homes | cohort rows from which every head estimates | a row for each unreachable home, logged when it changes; sums for the rest | A row is exact, and the running head needs no second estimator. Rows have ids, so a model change remaps nothing |
| resume | send the logged commands again | plan the logged share for the present offers, and log that | The old commands would go whole to the gateways that answer first, while the others' homes still hold theirs |

These are arguments: only the built column was measured.

## Results

Virtual time, one run each. "Before" is 0.5.0. "After" also has other changes of this release. The first row was measured directly after the cell heads' part.

| measure | before | after |
| --- | --- | --- |
| median error with a cell head killed every 8 s, target sequences 3 and 6 | 21.7%, 25.7% | 4.1%, 4.2% |
| the same, mean of six sequences; without failovers | 13.7%; 3.4% | 3.9%; 3.8% |
| intervals on target in six seeds of the acceptance family `failovers` | 86.7% | 96.9% |
| log bytes per home-second: 30,000 homes in one shard, realistic field | 0.29 | 0.38 |
| the same in the first minute | 0.63 | 0.95 |
| the same in the minute after half of the homes go offline | 1.80 | 2.22 |

The cell heads' part alone gave 0.30. The rest is the feeders' and the dispatcher's tables, which are now logged even if they have not moved.

The code did not shrink: `control/` gained about 310 lines, of which 150 are the clock.

Six seeds of three acceptance families, 3,000 homes for 160 s, gave these means of each run's median error. The largest rise in one seed was 1.7 points.

| family | without failovers | a cell head killed every 8 s |
| --- | --- | --- |
| `calm` | 0.69% | 1.04% |
| `real` | 0.83% | 1.35% |
| `cuts` | 0.93% | 1.15% |

## What failed

- A home that only the sums describe gets a reading with its part of the lapse change as solar power. Telemetry overwrites only the devices that a
  home has, so homes without solar kept it. The irradiance rose by 0.02 at each shard's first failover, and the plant missed by 2.4%.
- The tracker's answer samples were at first not logged. A new head on slow links then reported +0.02 MW delivered for -0.32.

## What remains

- A home that was reachable at the last entry, and never answers the new head, has only its group's sums and its ratings' part of the commands.
- Miss counts of devices that are not yet listed, the baseline's trend and the usual churn start again.
- The `HomeDigest` and the `TrackingState` commands of 0.5.0 are decoded and ignored. For up to 300 s after an upgrade, a home that was offline has its
  whole installed power as its range, and no expected lapse.
