# Log bytes against released capacity

The target is under 0.1 byte per home per second per replica. Block-device overhead takes about half,
and dispatch entries and framing take 0.014 in a town. That leaves about 0.035 for the ledger, which
wrote 0.042 at noon. Figures are for a town in virtual time. CPU times come from a loaded machine and
vary by up to 2x.

## Full or incremental records

A benchmark, since removed, ran each format through a failover, audited.

| record | calm B/home/s | continuous cloud edges | encode ns/limit | apply ns/limit |
| --- | --- | --- | --- | --- |
| full, 16 bits | 2.111 | 5.925 | 2.3 | 3.0 |
| full, byte planes and Zstandard | 0.610 | 1.804 | 26.7 | 20.3 |
| **incremental** | 0.036 | 0.402 | 12.1 | 6.5 |

Full records take a third of the CPU, but miss the target by 21x. The format does not change the limits.

## Thresholds and quantisation

`python -m benchmarks.alternatives.replanning cost`, seed 901, one change each, at 08:00 / 12:00.
*Held* is against the same optimiser with no delay.

| variant | export held, % | ledger B/home/s | optimiser cores per million homes, noon |
| --- | --- | --- | --- |
| **production** (demand threshold 1%) | 99.67 / 99.95 | 0.021 / 0.027 | 0.019 |
| demand threshold 0 | 99.94 / 100.04 | 0.148 / 0.213 | 0.108 |
| demand threshold 0.5% | 99.81 / 100.00 | 0.033 / 0.044 | 0.025 |
| demand threshold 2% | 99.43 / 99.90 | 0.014 / 0.016 | 0.013 |
| demand threshold 4% | 99.24 / 99.77 | 0.011 / 0.012 | 0.010 |
| grant thresholds 0 | 99.68 / 99.84 | 0.033 / 0.068 | 0.043 |
| grant thresholds halved (export as it first was) | 99.67 / 99.96 | 0.023 / 0.035 | 0.016 |
| grant thresholds doubled | 99.60 / 99.91 | 0.021 / 0.025 | 0.013 |
| adopt both directions together (as it first was) | 99.67 / 99.92 | 0.023 / 0.031 | 0.015 |
| limits in steps of 16 W | 99.49 / 99.80 | 0.015 / 0.021 | 0.017 |
| limits in steps of 64 W | 98.89 / 99.29 | 0.008 / 0.011 | 0.018 |
| limits in steps of 128 W | 98.07 / 98.55 | 0.005 / 0.006 | 0.017 |

Doubling the export thresholds and adopting per direction were free, and they meet the budget.
Quantising is dominated: a 2% demand threshold saves more bytes than 16 W steps for a similar or smaller
loss, and saves CPU too. It is the next step if bytes are short, but on seeds 11 and 12 it took noon
import from 93.8% of the LP to 92.3% (with the doubled grant thresholds), too near the 92% target.

Also tried, on seed 11 at noon, from 0.042 B/home/s:

| variant | B/home/s | verdict |
| --- | --- | --- |
| round requests to 64, 128 or 256 W | 0.039, 0.035, 0.042 | loses up to 0.4% of export and 1.5% of import |
| a cell keeps the limits of an unchanged direction | 0.041 | no gain |
| 3 kW, not 1 kW, at one home | 0.035 | would miss a slow EV charger |
