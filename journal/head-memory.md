# The memory of a cell head

## Problem

A cell head's arrays took 681 bytes a home, which is 2 GB for Ruvela. Touching them first is also much of the time that
a head takes to start. The goal was under 400 resident bytes, with the same behaviour. It was missed.

## Measurements

One shard of 250,000 realistic homes after 32 s of virtual time. I walked the head's objects, and counted each array's
private pages in `/proc/self/pagemap`. The replicated ledger adds 33 bytes on every replica.

| change | resident bytes a home |
| --- | --- |
| before | 647 |
| polled homes' fetched leases are allocated on first use | -32 |
| a valid range stores its two ends, and computes thresholds only for the values outside them | -29 |
| anomaly evidence is in an anonymous mapping, and only confirmed homes are written | -24 |
| the backstop's state is in such a mapping too | -6 |
| the estimator's lease durations are per cell | -8 |
| the anomaly monitor's power flow arrays last for one assessment | -9 |
| after | 538 |

`np.zeros` is lazy only on fresh pages. A node keeps arrays of up to 8 MB in its heap, and `calloc` writes the pages
that it reuses. So the backstop's gain depends on the heap, and can reach 39 bytes.

## Starting a head

| change | CPU time for 250,000 homes, under a profiler |
| --- | --- |
| the ledger builds slots for older defaults only if a home has one | the issuer starts in 21 ms, not 63 |
| the first acknowledgement computes no thresholds | 22 ms less within the first dispatch |
| a garbage collection between an activation's old and new heads, so that those reuse the pages | dropped |

With that collection, live realistic Ruvela's nodes peaked at 6,701 MiB and stalled for 0.28 s. Without it, they peaked
at 6,667 MiB and stalled for 0.25 s.

## What is left

| arrays | bytes | why they stay |
| --- | --- | --- |
| live leases | 65 | 16-bit sequences would wrap within an epoch, in the code that safety rests on |
| the estimator's holders and allowances | 81 | six are times on the node's clock, which float32 cannot resolve without a moving origin |
| history sums | 56 | narrower causes and voltages would save 10 |
| the measured copy of the network | 34 | kernels read its constant and changing fields as one record |

The other 300 bytes are in about 40 arrays. Powers cannot simply be int16, because one home may have 500 kW.
