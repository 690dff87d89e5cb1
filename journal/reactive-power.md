# Reactive power

## The problem

[With every margin that safety needs](lost-credit.md), real three-phase feeders stay about 25 points above the optimum. That
optimum is at unity power factor, so reactive power is the one lever that costs no safety. The first offline attempt, a fixed
share of each inverter's rating, [shut down the longest feeder](measured-state.md).

## Options

| option | result |
| --- | --- |
| a fixed var per inverter | One phase's var lowers another through the neutral, and stays when the export that offsets it ends. Rejected. |
| volt-var | A response with a lag, so no instantaneous bound can count on it. Not built for envelopes. |
| **a ratio k of net export** | The two other phases' effects, `0.5 + 0.87 k` and `0.5 - 0.87 k`, keep their sum up to k = 0.58. The model stays linear, and a limit charges its own var. |
| a ratio per home | Needs a second set of sums in every sweep. Not built. |

A throwaway closed loop on dense matrices gave these mean gaps, in points, with every phase free to stop:

| k | 0 | 0.48 | 0.6 | 0.75 | 1 |
| --- | --- | --- | --- | --- | --- |
| gap | 27.3 | 17.9 | 16.0 | 15.6 | 16.8 |

So the product stops at 0.6. Its own gain is in [the table of options](lost-credit.md#options-in-the-product). The ENWL feeders
choose 0.6, and Melbourne 0.4, because its transformer's rating then binds. Generated grids of 9,000 homes gain less, since their
feeders' budgets bind: 42.7 to 39.1% curtailed, and 56.8 to 53.8% in the realistic field, on a slightly earlier version.

The ratio is chosen per cell, because at 0.6 an inverter at full output loses 14% of its export, and line losses rise by 36%.
Those losses are not in the curtailment figures.

## What failed on the way

| attempt | result | fix |
| --- | --- | --- |
| credit from the least effect over both ratios of a change | Melbourne fell from 281 to 188 kW, of which its rating explains a part | the mean of the two ends |
| trials under the present budget | at the start every ratio tied, and Melbourne stayed at 160 kW of 335 for two minutes | a budget counts only once it has stopped growing |
| the best score wins | cells changed ratio within a minute, and each change cost 15% for 15 s | a switch must gain 4% |
| a home added by a model change has ratio 0 | its cell covered 0 to 0.6, and lost 17% | only exporting homes count |
| the benchmark took load's var from the trace | absorption lowered the "optimum" from 10.2 to 0.5% | the planning power factor |
