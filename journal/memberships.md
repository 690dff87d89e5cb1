# Memberships

**Problem.** Settlement measures time that is 4 to 45 s old, and a resource's homes may have changed since. Energy was [lost or doubled](bugs/energy-settled-in-the-wrong-resource.md).

| option | verdict |
| --- | --- |
| Log the backlog before a change commits | Not built. The change would wait about 8 s for the series, and a model change or a failover cannot wait |
| Log the change's time, and leave earlier time unmeasured | Not built. Nothing is doubled, but each change makes two rows `partial` |
| A series for each feeder, summed by the dispatcher | Not built. With 100 feeders a shard, each round would send 100 times as much, and the doubts of independent homes would add linearly |
| **The dispatcher names sets of feeders, and cell heads keep their estimates by feeder** | Chosen. A plant of one resource sends no further message |

**The time of a change** is in an entry of its own, which a head logs whenever the present members differ from the logged ones: at its start, and after a change of a resource.
So one rule covers model changes, a crash between the two entries, and logs of 0.6.0. Those get their present members for the last 120 s, and earlier time is unknown.

**Model changes.** A gateway's series for a feeder continues across versions, so it has each moved cell at the right time. A cell head knows only its present homes, so it cannot
tell whether a past series is complete. It sends the number of homes covered, and the dispatcher compares that with the logged count. This replaced `moved_homes`, which counted every
moved home as unknown, but only while an interval was open.

**Clock steps.** If most clocks step back past the newest change, that change would lie in the future. The head then logs the step, and all memberships move with it.

**Measured.** In the property test with true power every 0.02 s, seeds 0 and 1 have each resource within 2 Wh, of 130 to 2,400. Of 36 further seeds, 35 pass.
In seed 121, two failovers left only merged spans for a step at the period's start, and the row lacks 37 of 1,225 Wh. That is inside its range.

**Limit.** A gateway without `feeder_series` that serves several resources still leaves them unmeasured.
