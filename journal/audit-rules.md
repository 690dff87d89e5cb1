# The audit's exact rules

[The manual](../docs/audit.md) explains the audit. These are its tolerances and special cases in 0.4.0, and
[load-alone-audit.md](load-alone-audit.md) has their reasons.

## Violations

| counter | promise | counts |
| --- | --- | --- |
| `voltage`, `overload` | P1 | cells that break a rule for voltages or ratings, once for each excursion or round of leases |
| `expired_lease` | P1 | homes that act on an expired lease or setpoint, exceed every limit or default, negative ones too, that they held in the last `settle_s`, or are off their baseline once setpoints have expired and their lag has decayed |
| `headroom` | P2 | feeders where, at any change, held envelopes exceed the published headroom, or either exceeds the true rating |
| `lost_dispatch` | P3 | reports that the desk received and the cluster no longer returns unchanged; `accepted_mw` that the logs do not hold; shares that reached homes but not a majority of logs |
| `dispatch_order` | P3 | sequences out of order at the desk, in a replica's log or in a home |
| `false_report` | P4 | reports that contradict themselves or the posted target, or are persistently inaccurate against true power |
| `operator_limit` | limits | physics steps in which true power exceeds a scenario's limit that the API has called met, or that its reachable homes have had time to follow |

## Voltages and ratings

The reference is *load alone*: the same load and source with no device power, not even solar that covers its own home. Power
above the envelope of an inverter that ignores it counts as load. A bus and phase is **too far out** if it is beyond both the
normal band and load alone plus 0.002 pu, by over 0.0001 pu. Wrong records, or a tap that is about to move, add 0.01 pu
to that, and nothing to the emergency band.

| check, in AC | violation |
| --- | --- |
| any powers inside the stored defaults, on the records, over the planning bounds | too far out |
| any powers inside the held envelopes and defaults, on the true network, at the buses that a limit's growth worsened | too far out under every load and source since three renewals before the round's readings. With polled homes on the feeder, add two polls and a ramp |
| every physics step | the same device powers are too far out under every load and source of the last 48 s |
| the same, without the part of each change that is beyond the change bound | beyond both the emergency band and load alone plus 0.025 pu |
| every excursion | relievable for over 30 s |
| the mean of each bus and phase, over consecutive windows of 10 minutes | beyond the normal band, and relievable |

An **excursion** starts when any bus and phase of a cell is beyond the normal band, whatever the cause. It ends once the cell
has stayed inside for 30 s, and its duration is its time outside, so an oscillation adds up. It is **relievable** if moving the
power of the feeder's obedient devices toward zero would reduce it by 0.005 pu, or end it with a change of over 0.002 pu. Where
only polled homes could do that, a poll and a ramp replace both the 30 s and the 48 s. The time before a run or a new model
counts as inside the planning bounds, with right records. In a new model, every limit counts as grown.

A transformer, conductor or rated neutral is **overloaded** at 0.2% above both its rating and its current under load alone.
If load alone overloads a branch of a cell, that current is scaled to the same apparent power at the lower voltage.
An overload is a violation in the first three checks, or after 30 s. The second check excuses what only wrong records cause, and the
third does not apply with wrong records or volt-var curves.

The first two checks solve *corners*: the homes on each phase of the feeder are all at their upper end or all at their lower end, within
their ratings and, for leases, their clear-sky power. Corners are a sample, so a bus's own worst case can be slightly worse.
Defaults are also solved with all solar covering a uniform load, for the upper limit. Volt-var response counts for the
upper limit and the ratings of leases. A corner that converges only without device power is a violation.

Two *reserve* cases are printed, and are no violation. Both add the whole change bound: `step` to the true device powers,
and `coincidence` to the corners. They are sampled at most once a minute, on each shard's lowest and highest feeder.

## Headroom and the log

A derated rating applies one renewal period, the longest grant lease and the margins after the cluster accepted it:
62 s by default, or 20 minutes with polled homes. If the scenario keeps every home reachable, the extension is not
counted for held envelopes, which must fit after 25.4 s. A new head may publish its inherited charges for one more
such period, but homes may not hold them. Only each cell group's last 4,096 dispatches are checked on disk.

## Scoring

An interval's end is sampled about 0.1 s before the next post. The interval is **on target** unless it has one
of these `off_target_reasons`:

| reason | meaning |
| --- | --- |
| `no_timely_report` | no report within 4 s of the scheduled post |
| `tracking_error` | the true power of all homes at the interval's end misses the target as requested by more than the *tolerance*: 2%, or 2 W per home if that is larger |
| `missing_records` | a shard has no sample of the interval |

For an absolute target, the 2% is of its distance from the true baseline. A lapse counts against the
target for 300 s, whatever `baseline_memory_s` is. Homes out of reach are not excused.

The *feasible target* is the target clipped to what devices, responsive or not, could do inside their
envelopes. Homes that an event has *cut off* (offline, rebooting or in a cut cell, and for one envelope lease
afterwards) count with their true power. An infeasible target is off target.

For 3,000,000 homes, an interval is *near target* within 40 MW, and a *step* is a change of the target by 400 MW or
more. It has *settled* once the error stays within 50 MW for 12 s, or until the target changes. These scale with
the home count.

A **deadline is missed** when no report arrives within 4 s, or when a cell with working links and a
live majority has not applied its share by the 2 s cutoff. Latency is the desk's, from the scheduled
post to the report.

## Reports

A report is *inaccurate* if the true change at the interval's end is outside `expected_range_mw` by more than the
tolerance. It is also inaccurate if `shortfall_mw` understates the true shortfall, or `delivered_mw` overstates the true
change of the homes within reach, by more than the tolerance plus the range's width, of which at most 13.3 W per home count.
A direct home that is cut off and lacks the dispatch's setpoints is out of reach, and a lapsed one may count either way.
Power out of reach that opposes the target is excused only if the report has an unavailable cell or unconfirmed power.
`delivered_mw` is not checked if the desk's interval is over 4 s. If another client's newer dispatch is in force, its report is checked.
An unforeseen event can make a single report inaccurate, so such reports count as `false_report` only:

- when they are consecutive for over 16 s, which is 5 reports at 4 s; or
- when the others exceed 5% of the run's reports by more than 30 s of reports.

## Several machines

Give the fleets and the desk of a provisioned cluster the same scenario and start
time, late enough for the cluster to be ready. The hosts' wall clocks must agree when they first start
after a boot; later steps do not matter. The fleets play the field events and the desk posts the
derates. Node faults are yours to inject.

```sh
cellvpp host --data-dir DIR --scenario study.toml --start-at 2027-03-01T12:00:00Z   # every host
cellvpp desk study.toml --data-dir cluster --start-at 2027-03-01T12:00:00Z --output collected/desk
rsync -a --exclude secrets north-1:DIR/ collected/north-1/   # every host, after stopping it
cellvpp audit study.toml collected
```

`audit` searches its directories recursively, and also accepts the output of `simulate`. Records carry each host's
wall time, so `--clock-error-ms` (default 20) states how far the hosts disagree. An excess over the published
headroom that is shorter than that goes unseen. The audit does not know of faults that you inject, so it counts a
late share as a missed deadline even if the cell had no majority.
