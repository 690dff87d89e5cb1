# The realistic field on few cores

## Problem

Realistic `ruvela` on 2 cores lapsed millions of leases and grew past 13 GB. The guess was an unbounded queue in the
fleet. Sampling each process showed 3 GB in every node instead. A node that stalled for 250 ms lost its heads; each
new head touched 100 MB and stalled its own node; and each stopped head was a reference cycle, which a collector that
counts objects rarely visits.

## Roofline

An array census of one 250,000-home shard gives 720 B a home in the fleet, 580 B in a cell head, 37 B in each replica
and 93 B of mapped model. That is 4.5 GB for 3 million homes before any interpreter, so 4 GiB needs narrower arrays
throughout. The fleet's large kernels already stream about 15 to 25 GB/s, so only fewer passes can help. The floor
of `realistic-field.md`, 0.23 core, assumes one fused pass.

## What each change gained

Times are in ns per home and second, from one profile each of that shard in virtual time. The machine was shared, and
unchanged kernels varied by a factor of 1.7 between profiles, so only the large gains are certain.

| change | before | after |
| --- | --- | --- |
| collect and trim when a head stops, with a longer failure timeout (not separated): memory of three nodes | 9.6 GB | 2.5 GB |
| trim the launcher after compiling the model | 299 MB | 106 MB |
| build valid ranges only in heads: a follower's bytes per home | 71 | 4 |
| no lease round at the 0.5 s poll timeout in closed loop: rounds a second | 0.9 | 0.6 |
| stop bisecting below 0.5% of a cell's total: fit checks, ns per round | 114 | 52 to 63 |
| a Cauchy-Schwarz test before the load check, ns per round | 11.6 | 2.0 |
| one history sample per telemetry: samples a second | 0.6 | 0.3 |
| look up replaced limits only for homes above their newest | 27 | 4 |
| unroll the rows of the meters' sums | 39 | 18 |
| three phases: load-only corners per feeder, stopping at the first that excuses | 1,069 | 107 |
| store answers between dispatches: ideal p50 over that of 0.2.0, three alternated runs | 1.78 | 1.22 |

Not measured alone: no extra round after a round that took over 0.5 s, and merged deliveries while steps are skipped.
Before the latter, delivery timers took 42% of an overloaded fleet, which stalled for over 3 s and lost its connections.

## What failed

- **Index lists instead of masks** for the quarter of homes in one delivery: 4.5 ns a call against 3.9. They touch
  every cache line anyway. Skipping unexpired homes with a branch: 6.5 against 3.9.
- **A fused gather and merge of telemetry:** 3.1 ns an array against 1.8.
- **Huge pages in malloc** (`glibc.malloc.hugetlb=1`): a slower start and 500 MB more.
- **Doing nothing at the poll timeout.** The `after-infeasible` case then withheld a whole 5 MW target. Offers are
  still republished there. The probable reason is that each publication counts the previous lease as confirmed.

## Missed

This was the state before `fleet-passes.md` and `corner-screen.md`.

- **2 cores and 4 GiB.** The run needs 3 cores and 6.2 GB. On 2 cores, renewals themselves are late, so skipping steps
  does not prevent lapses. Memory still rises by 1.7 GB there; the queue of worst-case checks has no bound, and is the
  first suspect. No hour was run.
- **Ideal p99 and CPU.** The tail was not traced. A history sample is one slice of 7 to 11 ms a shard.
- **Three phases in real time.** Worst-case corners take 46% of the fleet, and fit checks 23% of the nodes. The live run
  had 31 violations; the five printed were low-side corners of held envelopes. Two virtual runs of 600,000 homes had no
  voltage or overload violation, but 8 and 9 false reports. Late checks that share one load state may be the cause; that
  is not established.
- **100 million homes.** They would need 134 GB. `national`, which version 0.2.0 ran with a p99 of 102 ms, now overloads
  its 8 nodes. A run of 60 million did not finish its 48 s within 175 s.
