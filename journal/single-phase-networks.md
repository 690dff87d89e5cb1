# Single-phase sections in a three-phase model

## Problem

None of the published Australian MV-LV networks with single-phase parts imported. `cre21` has 18 centre-tapped
transformers. `smr8` has 232, with 219 more on single-wire spurs behind 10 isolating transformers. Twenty service
lines of `lv-circuit` renumber their phase.

## Options

| option | outcome |
| --- | --- |
| a new element kind in the envelope kernels | not built: every bound, price and calibration would need a second form |
| a 3 x 3 transfer matrix per cell, and a full three-phase feeder sweep | only in the import's comparison. The feeder tier sees budgets, so the envelopes could not use it |
| turn each conductor onto a model phase, so that Z becomes D Z D* | chosen. It is exact for constant power, and no envelope kernel changed |

A single-phase feeder branch carries one current, so it is exactly a branch with 3 z in the positive sequence and
nothing in the others. The audit needs one more number per cell and phase: its true angle, which says how it sees
the feeder's negative sequence.

Two things have no exact reduction. A load between two of three phases puts S / sqrt(3) on each at 30 degrees, so
it is uncontrolled power and gets no envelope. A neutral with several electrodes is a ladder, so it is taken to
carry all current, and the import's comparison allows 10% in such a cell in place of 1%.

## Agreement with OpenDSS

`python -m checks.importers.agreement`: the largest error at any connection point in three cases, from 2 kW of
load at -3% to 2 kW of export at +3%. Our controls reached the taps of OpenDSS in every case of the last three rows.

| network | pu |
| --- | --- |
| `smr8`, first attempt | 0.0116 |
| with each capacitor's power given at its own voltage | 0.0057 |
| with unbalanced line charging, and charging current in the regulators' series windings | 0.0007 |
| `cre21` with its tap changer; `hpk11` | 0.00003 |
| `lv-circuit` | under 0.00001 |

Capacitors are inputs of the simulator, at constant power, so the second row changed the check and not the product.

## Wrong guesses

- `smr8`'s isolating transformers look centre-tapped. `buses` precedes `windings=3`, so the third winding is open.
- The winding with the higher voltage is not always the primary: an isolator can step 11 kV up to 12.7 kV.
- The comparison ignored a capacitor's response to imbalance, which refused 189 small cells by up to 0.00008 pu.
- A tap of 0.5 passed for a 120 V supply in a random file. Taps outside 0.7 to 1.3 are now refused.
- A crash of the engine was first blamed on `TSCables`. The cause was an edit that adds phases to a transformer.

Of 400 new random files with these elements and regulators, 185 were accepted, 171 with capacity, and none had an
unsafe corner. The first run of 2,000 flagged two. One fed a delta winding on two phases, which left two secondary phases
without homes at half their voltage; that is now refused. The other was a valid 120 V circuit, which the check measured
against 230 V. A second run had none: 871 OpenDSS files were accepted, and 1,128 of 2,000 pandapower files.

## The neutral's derating

We looked again at the 40% that phases keep of a rated neutral's current. Export on one phase and import on two already put
twice the phase current on it, so no constant can be above 50%, and reactive power takes the rest. Only a constraint on
export plus import would gain more, at the price of a new kind in every kernel. None of the 19 public OpenDSS networks that
we counted has a rated neutral, so it would change nothing there, and we kept the constant.
