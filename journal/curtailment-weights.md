# Weights from past curtailment

## Problem

Each round is fair by itself, but the same homes are at the end of the line every day: 8% of solar
homes lost over 30% of a day's energy, while 79% lost under 10%.

## Method

`town`, seed 14, 06:00 to 18:00 in virtual time, with no dispatch, and 30 s rounds and physics steps. A
home that has lost the share `s` so far has the weight `exp(gain * s)`. Each row is one run from no history.

| weights | gain | curtailed | lose over 30% | lose over 50% | lose under 10% |
| --- | --- | --- | --- | --- | --- |
| none | | 8.14% | 8.2% | 1.3% | 78.7% |
| inside each cell (chosen) | 8 | 8.28% | 6.6% | 0.4% | 72.9% |
| | 16 | 8.66% | 6.5% | 0.1% | 69.9% |
| also between cells | 4 | 8.39% | 6.3% | 0.6% | 74.7% |
| | 8 | 9.66% | 5.0% | 0.2% | 66.5% |
| | 12 | 11.34% | 3.8% | 0.1% | 56.8% |

A first grid of 20 cells misled us: there, a gain of 16 inside cells took the share from 7.9% to 3.7%
for 0.5 points. On `town`, whole cells lose 33 to 44%, and moving power among their homes cannot help.

## Choice

Halving the share needs weights between cells, and costs 3.2 points: 39% more curtailment in all, while
the worst cell only goes from 44% to 39%. Weights inside cells remove two thirds of the losses above
50% for 0.14 points. `benchmarks/alternatives/cell-weights.patch` has the other design, in which a cell's
curve carries its homes' mean weight.

The shares are logged every 15 minutes if they have changed, at a byte per home. The memory of three
days was not tuned.

## Three phases

On the five real feeders a far home's watt displaces several others, and a gain of 8 cost 5.9 points in the
first hour alone: 23.4 against 17.5 above the optimum. Three-phase grids therefore have a gain of 1. We did not
measure what that does to their share of heavy losers.

## Weights between cells, by accident

The planner of 0.4.0 at first gave each cell the sum of its homes' weights, which is the design rejected above. It showed
as one hour's upward capacity at 130% of a real hold, and we suspected the forecast. But the batteries used only 8% of
their energy. Their envelopes shrank, as the curtailed cells' weights grew. On 3,000 homes from noon, seed 1, undispatched:

| export weights | upward offer at 280 s, kW | lowest in the next hour, kW |
| --- | --- | --- |
| also between cells | 1,306 | 856 |
| the same, without thin cloud | 1,124 | 739 |
| **inside each cell** | 1,308 | 1,155 |
| none | 1,326 | 1,206 |

With a dispatch, the stated capacity is 1,190 kW. A hold of 1,000 kW had failed by minute 33, and one of 1,120 kW now
lasts the hour. The forecast still takes the envelopes as constant. We did not measure the share of heavy losers again.
