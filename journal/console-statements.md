# The console states only what it has evidence for

The 0.3.0 console turned a request that had succeeded into a claim about the plant: "Stopped" after one post, a green
"met" for acknowledged envelopes, and "0 kW" for a report that no meter answered. Each claim now rests on meters, and is
computed again at every refresh. The result of an action carries its time, so it stays true.

## Is a limit met?

| option | result |
| --- | --- |
| join the limit with `/v1/anomalies` | not built: an anomaly needs three assessments a minute apart, and the limit would be green until then |
| read every member's view | not built: up to 50,000 reads for one table |
| make `is_met` depend on meters | not built: scripts wait on it, and a gateway may send no readings |
| each shard adds its homes' readings to the usage that it already sends | chosen: two integers. A shard under a limit must now ask for home readings in every poll; that cost was not measured |

On realistic `town` with 8% disobedient inverters, a zero limit on one feeder showed 904 kW of metered export at 4,796
of 4,932 homes. The table of feeders showed -586 kW as its "Net export" at about the same time. That column is a model,
and is now named "Expected net export".

## Stop

Only a report is metered, 4 s after its issue, and solar takes up to 15 s. In that run, after -8 MW, the first report of
a Stop metered -2.98 MW and the next +1.83 MW. So Stop repeats its zero until meters agree, for at most 60 s, and yields
to any other client. That run never reached zero: it stayed near 880 kW, about the excess of the limited feeder, and the
console said so. Holding zero against a script was rejected, because the plant would alternate between two targets.

On realistic `town` with no fault, a zero target metered a steady +250 to +360 kW, so Stop never finished. For a time the console
allowed 1% of the baseline for that. [Its cause](bugs/zero-target-meters-change.md) is now known, and the tolerance is 2 W per home again.

## Reloads

A second reload dropped a held target in two ways: a failed first overview counted as an expired target, and a page
stored its new client id before it had posted, so its successor took the newest report for another client's.
One id per tab would fix the second, but a duplicated tab copies the storage, and neither copy would yield. The tab now
stores its last 32 request ids, each before it is sent. A copy knows only those from before it was made.

## Search for a part of a name

A node's event loop also runs heads, so the longest stall matters more than the total. These are three runs each on
3,000,000 synthetic addresses with no match, on a busy 32-core machine:

| option, each on a thread | total (s) | longest stall of a 1 ms timer (ms) |
| --- | --- | --- |
| fold and test each name | 0.87 to 0.90 | 194 to 202 |
| fold the whole array as one string | 0.36 to 0.40 | 128 to 146 |
| the same in blocks of 16,384, with a 2 ms pause (chosen) | 0.64 | 2 to 3 |

A trigram index was not built: it would be a new model file, for a rare action.

## Lists

Anomalies are ranked by figures that change every minute, so pages by rank could skip a home. Pages go by id, and the
worst 100 remain the first view. Unresponsive devices needed no change in the heads: a shard orders them by cell, and the
index has each cell's device count, so an element is a range of cursors.

Sorted tables used to keep their row order through a refresh, so that no row moved under the reader. The heading then
claimed an order that the values no longer had. They now sort at each refresh, and the focus follows its row.

## A Stop that a renewal undid

A browser test failed once on a loaded machine. One console read the newest report, another posted Stop, and the first then
renewed. The second saw a newer target and yielded, so the plant never stopped. No order of reads and posts in the page can close
that gap. Letting Stop insist would fight a desk that really takes over. So the dispatcher decides: a renewal carries
`seen_sequence`, and is refused if another client has posted since. The test now delays a renewal past the Stop.
