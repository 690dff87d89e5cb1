# Keeping readers off the dispatch path

**Problem.** Reads run on the event loops that dispatch. With 3,000,000 homes, the feeder table
takes about 3.5 ms more than an empty request, and a cell about 4 ms more. Fifty consoles must raise
dispatch p99 by less than 10%.

**One cached route.** A console fetches `/v1/overview` every 2 s. Each node asks the dispatcher at
most once a second, and embeds the answers unparsed. By itself the cache brings the 61 kB overview
to 1.56 ms, against 1.52 ms for `/healthz` and 4.98 ms for the uncached feeder table alone. Other
routes use the cache only for `Cache-Control: max-stale`, because a script that posts a target and
then reads a home must see its own setpoint.

**A rate limit was not enough.** The first design allowed 500 reads a second of any kind. The
archive's benchmark showed 3 to 5 ms for a page of 1,000 reports, so one permitted reader could have
asked for twice the head's time. `ReadThrottle` now sends large reads one at a time and pauses for
four times their duration. Its effect under such a load has not been measured.

**Measuring it.** The first benchmark ran 300 dispatches with consoles and 300 without. Other work
on the machine moved the median from 48 to 31 ms between blocks, which made consoles look like a
gain. `benchmarks/api_routes.py` now switches them every 10 dispatches. Results in ms for 6 nodes,
300 dispatches a side, 20 ms pauses, load average 25 on 32 cores, and 50 scripted consoles that all
call the dispatcher's head:

| round | p50 without, with | p99 without, with |
| --- | --- | --- |
| 1 | 35.2, 36.1 | 133.3, 116.7 |
| 2 | 32.4, 33.5 | 70.9, 75.3 |
| 3 | 30.0, 30.6 | 52.3, 48.7 |

The median rises by 2 to 3%. The p99 moves by -12% to +6%, which is noise. One run of 100 dispatches
on 30,000 homes had a p99 of 11.2 ms without and 13.3 ms with. That proved nothing about a quiet
machine.

## Second pass

**What was wrong with that benchmark.** Nodes count dispatches under 0.2 s apart as one, so at 20 ms
most dispatches met envelope slices, which inflated the p99 of both sides. Ten consoles showed a cell,
none showed a feeder or a home, and a p99 of 300 is three samples. The desk now posts every 0.22 s. I
logged each view's requests in Chromium, and the scripts send the same, with random phases and random
ids. At this interval the 8 reports of an overview usually leave a gap, so the scripts also fetch the
history, as the real console would: 61 requests a second, against 38 with a desk at 4 s.

**Where the time went.** CPU ms for one read, JSON included, on a shard of 250,000 homes at
`size_skew` 1.0 (median of 9, shared machine):

| read | before | after |
| --- | --- | --- |
| cell of 122 homes (the median) | 2.9 | 1.4 |
| cell of 1,283 homes (p99) | 20.1 | 10.7 |
| cell of 2,731 homes | 38.4 | 19.6 |
| one home of each of those cells | 0.9, 8.4, 14.0 | 0.8, 5.1, 7.6 |
| table of 900 feeders | 2.8 | 1.0 |
| one feeder, of 11 or 66 cells | 0.3, 0.7 | unchanged |

I had blamed the whole-shard passes for charges and alarms. They were about 1 ms. The tail came from
large cells: array indexing for each home, and one string join for each home's binding constraint. The
home row is the gain of formatting each distinct label once. The table's gain is rounding voltages as
an array. The feeder view also passes over its shard, but that is 1,250 cells, so I left it.

**Halving was not enough** to keep 20 ms out of a 14 ms dispatch, so these reads became background
work, which pauses around each dispatch.

| option | verdict |
| --- | --- |
| one task per read | not built: tasks take turns, so many reads would starve the envelope loop, and each retry would add one |
| one task per node over a bounded queue that merges retries | kept: `control/read_queue.py` |
| slices inside a cell view | not built: it needs a snapshot, and the binding constraints alone are 8 of the 20 ms. Only cells above 4,000 homes outlast the 30 ms lead of the pause |

It costs a read up to 0.21 s, so the overview's timeout went from 0.25 s per view to 0.75 s in all.
`GetFeeder` stays immediate, because a derate starts with it.

**Result.** Alternated runs on 32 idle cores, in ms without and with consoles. To save time the old
commit ran 400 dispatches a side, and the new one 1,000.

| commit | seed | p50 | p90 | p99 | change in p99 (95% interval) |
| --- | --- | --- | --- | --- | --- |
| old, 858daac | 81 | 13.95, 14.24 | 15.28, 16.34 | 19.68, 23.52 | +19.5% |
| | 82 | 13.56, 13.74 | 15.34, 15.68 | 21.11, 21.52 | +1.9% |
| | 83 | 14.05, 14.14 | 15.45, 16.21 | 21.67, 19.88 | -8.3% |
| | pooled | 13.86, 14.05 | 15.35, 16.17 | 20.76, 22.09 | +6.4% (-6.8% to +27.2%) |
| new, 7f6ca28 | 81 | 13.44, 13.50 | 15.07, 15.18 | 18.81, 19.64 | +4.4% |
| | 82 | 13.96, 14.08 | 15.63, 15.99 | 21.57, 21.20 | -1.7% |
| | 83 | 13.59, 13.63 | 15.14, 15.40 | 19.28, 19.72 | +2.3% |
| | pooled | 13.67, 13.76 | 15.30, 15.60 | 19.83, 20.29 | +2.3% (-5.1% to +9.3%) |

One run of 1,000 a side still has an interval of about 13 points either way; only the pool of three
excludes 10%. The old commit may have met the goal too. The p90 is steadier: consoles added 0.82 ms and
now add 0.30 ms. I did not time the queue apart from the cheaper reads, and these runs were not audited.

**Afterwards,** the overview left the read throttle. Across sites 20 ms apart the throttle passes 20
reads a second, so by calculation 40 consoles on cell views would have queued the overview behind them.

## In the browser

The largest cell, 4,907 homes, took 2.0 s to show and then froze the page for up to 1.1 s on a refresh.
Tables now lay out 250 rows and add more on scroll: 0.2 s. Renewal of a target ran on the page's timer,
which browsers slow to once a minute in a hidden tab, and the manual only warned of it. It now runs on a
worker's timer. The test disables the page's timers; it does not hide a real tab.

**Again on cedb622,** after the dispatch tail had shortened: six seeds of 200 dispatches a side gave -3.8%,
+4.1%, +2.6%, -10.5%, -22.8% and +1.8%, or 17.95 against 17.31 ms pooled. The maximum is still higher with
consoles, 58 against 24 ms, and I did not trace that dispatch.
