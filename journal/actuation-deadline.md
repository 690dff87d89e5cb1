# Actuation has its own deadline

## Problem

With fsyncs of 0.5 s and no fault, no home got a setpoint. The dispatcher shortened its report's cutoff by twice the plan's commit, to leave
time for the report's own commit. That cutoff was also the last moment at which a cell could actuate. So cells logged their shares, and dropped them.

## Options

Virtual time, 1,800 homes, 3 nodes, 8 intervals of a moving target, with no fault and with node 0 or 1 killed: 24 intervals for each figure.
The first number counts intervals whose setpoints miss the target, and the second the reports with an unavailable cell. Every report reached the desk.

| change, each added to those above it | fsync 0.4 s | 0.5 s | 0.6 s | 0.7 s | 0.9 s |
| --- | --- | --- | --- | --- | --- |
| none | 0, 14 | 22, 24 | 21, 24 | 24, 24 | 23, 24 |
| a share may start for one interval | 0, 14 | 0, 16 | | 0, 24 | |
| the cutoff leaves the longest of the last four commits, not twice the plan's | 0, 2 | 0, 8 | 4, 23 | 1, 24 | 3, 24 |
| **a cell that starts just before the cutoff waits 0.125 s for its gateway** | 0, 2 | 0, 2 | 4, 15 | 1, 22 | 3, 24 |

A prototype that subtracted nothing was rejected: at 0.7 s, 5 of 8 reports missed the desk's 4 s.

A commit on a busy disk takes up to two fsyncs, and a report needs three commits in series. So beyond 0.55 s a complete report does not fit in
the request's 3.5 s. The report then counts the shares as unconfirmed, and its range holds them, as it already did for a lost outcome.

## Cost

One float in each `Shares` message. A share that starts after the report can add to a correction that has replaced it elsewhere, until the
shard's summary reaches the dispatcher. A share whose outcome was late could already do that.
