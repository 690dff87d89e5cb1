# A realistic field for 3 million homes

## Problem

Simulated devices answered at once and exactly, so an open-loop controller met every target. The one
slow effect, `delay_s`, drew a new delay for each of 8 retries, and the fastest won: `delay_s = 2`
averaged 0.29 s. The fleet's budget is about 0.7 core and 1 GiB (`fleet-speed.md`).

## Does it give anything away?

The open-loop controller on the public regulation hour: `town` times 100, seed 7, virtual time, one run.
The estimate was made before this model, without offline homes or measurement errors.

| | within 2% or 6 MW | within 40 MW | mean error at the interval's end |
| --- | --- | --- | --- |
| earlier estimate | 10% | 59% | 41 MW |
| this model | 12% | 59% | 42 MW |

## Model decisions

These were reasoned, and the other options were not built.

- **The lag acts on each device's clipped change from baseline.** Lagging the setpoint would let an
  oversized one saturate a device early, and let a full battery pass its speed on to solar. Lagging total
  power would make an undispatched home differ from its own baseline.
- **The availability error is in the true power,** because a controller curtails from its estimate. An error
  that appears in full at the first watt of curtailment has a mean of about 50 W a home, or 120 MW, since
  output cannot exceed what is available. Bounding it by the curtailment keeps it continuous and unbiased.
- **EV current steps are part of the baseline** (`HomePowers.rounding_w`). Otherwise an import limit of 1,500 W
  would show as a dispatch of 120 W.
- **Tokens travel with meter readings.** At first they came only in answers to polls, so a slow home's token
  was a whole poll old. With `delay_s = 3`, leases kept lapsing, and the mean error of `delivered_mw` in the
  `slow-links` case was 0.52 MW. Taking the reading's token only with a new answer gave 0.20 MW, and for
  every online home 0.0003 MW.

## The lease check was blind

It kept one replaced limit, "what was permitted when the new one arrived". With a 4 s renewal and
`settle_s = 15`, that value renews itself for ever. It now keeps every round of the last `settle_s`.
A first-order lag never ends, so expired setpoints have two checks: the command is zero at once, and true
power is exactly the baseline after the dead time and 12 time constants.

## Speed

Delayed frames are delivered once per physics step, not per delay tick. Meter samples are summed at once
per cell and delay, so their history has no per-home memory. Churn draws only its transitions.

**Roofline.** The fleet holds about 630 bytes a home, far beyond the caches. A step must read about 300 of
them and write 100, a dispatch moves about 130, and a lease round 400. With 2 steps and 1 dispatch a second,
that is about 1 kB a home and second. At an assumed 20 GB/s a core, it is 50 ns; the power flow adds 25. The
floor is about 0.23 core. The code is 3.7 times above it, because some 35 kernels each stream their own
arrays. None takes more than a tenth.

`python -m benchmarks.fleet_cost --field realistic --dispatches 4`, on a busy shared machine:

| version | cores | MiB |
| --- | --- | --- |
| first version, 16-bit powers (two profiled runs) | 1.04, 1.25 | 1,500 |
| 32-bit powers and wire version 2 | 1.03, 1.24, 1.38 | 2,670 |
| with the changes below, run side by side with the row above | 0.82, 0.86, 0.88 | 2,450 |

The last two rows include 240 MiB of bundles that the benchmark keeps in memory. Each change by itself,
in ns per home and second, from one profile each. The second ran about 30% slower overall.

| change | before | after |
| --- | --- | --- |
| offer a lease only to the homes that it has just reached | 22.9 | 17.8 |
| sort devices by response time, so that ring reads are contiguous | 23.4 | 17.9 |
| confirm, and compute the range, only while an answer can be in time | 21.0 | 12.9 |
| no reduction over all deadlines after each delivery | 11.7 | 6.1 |
| copy setpoints in device order: no clear gain | 20.2 | 21.1 |

A wrong guess: bounding the next setpoint expiry by the oldest token. Offline homes have the oldest tokens,
so the bound was always due, and cost 5.7 ns.

## Missed

The budget. `ruvela` in this field, live on 2 cores that other work shared, was overloaded: the fleet took
45 CPU-seconds and the nodes 75, leases lapsed, and memory peaked at 12.8 GB for all processes. No promise broke.
The next steps are 16-bit arrays in every shard whose ratings fit (about 100 more bytes a home), one fused
kernel for measurement and metering, and link state stored in order of delay.
