# Defaults without an optimiser

## Problem

A default rests on no reading, so it must be safe anywhere in the planning bounds. Three things were wrong with those of 0.3.0.

- An export default of zero lets solar supply its own home. On a network that needs its load to stay under 1.10 pu, that is unsafe.
- Defaults came from the online optimiser, which now plans from measured state and cannot run at compile time.
- One bus that load alone could take under its limit withheld import on its whole feeder.

## Negative defaults

| option | outcome |
| --- | --- |
| minus the home's expected load | not built: the home supplies any load above that |
| a flag beside the limit | not built: a new field in the frame, the ledger and the gateway |
| -1,000 kW, in `S <= max(limit + load, 0)` | chosen: the same field and the same comparison, and no generation at any load |

CSIP-AUS has no negative export limit, so the adapter sends `opModGenLim` of 0. A bundle from an older compiler is compiled
again when it is loaded, so it gets these defaults too. On the two networks that showed the fault, one with a stopped cluster and one
with polled homes, the highest voltage is now 1.0991 and 1.0992 pu. They curtail 98 to 99% of their solar, and need lower taps.

## Bisection

Defaults are equal within a cell, so a bisection on the monotone bound finds them. Calibration needs only two boxes instead of
thirteen shapes and their hill climbs, because the bound no longer checks any other allocation.

| CPU seconds to import and compile, single runs on a shared machine | 0.3.0 | now |
| --- | --- | --- |
| `cre21` | 13.8 | 6.6 |
| `hpk11` | 17.7 | 8.8 |
| `smr8` | 27.4 | 10.2 |
| the three-phase town | 8.7 | 0.9 |

## Local withholding

An undervoltage now withholds only in its own cell. The other cells' defaults together may move that bus by 0.002 pu.
An overvoltage still withholds export on the whole feeder, because no limit of zero or more bounds self-supply.
A load bound at which the voltage collapses is withheld too, and no longer refused.

A large load across both legs of a centre tap is still bounded on each leg separately. On one test network that gives 0.912 pu
where AC gives 0.972, and 3 of 25 homes lose their import default.

## The phases of a transformer

A cell's phases now map to the feeder phases that its transformer is connected to, so transformers on different phases cancel.
On a feeder of single-phase transformers, the median export limit of a study rose from 1.5 to 4.9 kW.
The stored model lacks the angle of the zero-sequence impedance, so the rows take the worst angle from 0 to 90 degrees.
