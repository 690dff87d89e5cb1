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
on 30,000 homes had a p99 of 11.2 ms without and 13.3 ms with. A dispatch that meets one uncached
view waits for it, so on a quiet machine the 10% may be close. The next step would be to build the
feeder table and cell views in background slices.
