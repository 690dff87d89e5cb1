# Margins that make the whole box safe in AC

## Problem

Sign-split LinDistFlow falls well under 0.94 pu on real networks, and a fixed margin fails on about
half of them. The margin must also be monotone, because the ledger checks elementwise maxima of
allocations, and tight, because uncontrolled load often uses most of the headroom: 5% too much margin
can halve what is left.

## Options

| option | outcome |
| --- | --- |
| DistFlow losses at the minimum voltage | chosen for balanced trees: one pass, monotone, and 94 to 100% of the tuned LP on the six networks with only three-phase loads |
| interval arithmetic on three-phase DistFlow | not built: by hand, on one resistive line, it wastes 7 to 13% of the headroom, and more with reactance |
| AC corners inside `check_fit` | not built: about 1 ms a cell by estimate, and not monotone where the corner changes |
| a monotone second-order term with a factor fitted per cell | chosen for three phases |

## Wrong guesses

- **An excursion per phase, from the sum of export and import.** A phase with no homes has almost no
  excursion of its own but still moves with the neutral, so CSIRO U needed a factor of 5 and got 34%
  of the LP. One-sided boxes also needed much larger factors than two-sided ones. One excursion for
  all phases, from the hypotenuse of export and import, brought U to 0.003 and 100%, and V from 0.34
  to 0.025.
- **Adding the drop under export to the drop under import.** A branch does one or the other. Charging
  only the excess raised CSIRO O's import from 462 to 570 kW.
- **One margin for every use.** On CSIRO J the factor that covers all 13 shapes takes 54% of the upper
  headroom. A study publishes one box, so it fits that box and verifies it: J rose from 76% to 95% of
  the LP, Q from 90% to 96%, Melbourne from 73% to 85% (0.3 kW of load, 10 kW requests).

## The fitted margin was unsafe

The 13 shapes all spread power over many homes. Of 40 random boxes per network, scaled until
`check_fit` just passed, up to 19 left the limits in AC: CSIRO M fell to 0.933 pu, Q and V to 0.935,
Melbourne to 0.937. A few large limits on one or two phases need up to six times the factor.

Raising the factor was too expensive, because the excursion also grows with flows that cancel. For each
form below I fitted the factor by hill climbs. The table has the margin, in 0.001 pu, that it then
puts on the rise and the drop of a proportional box, with 0.3 kW of load.

| factor times | J | M | Q | Melbourne |
| --- | --- | --- | --- | --- |
| excursion squared | 9.7, 2.0 | 50, 71 | 25, 25 | 9.6, 6.2 |
| excursion | 3.1, 0.7 | 17, 26 | 12, 12 | 8.0, 4.4 |
| own deviation squared | 2.4, 0.6 | 9.1, 12 | 14, 5.5 | 13, 0.8 |
| (rise + drop) squared | 17, 0.7 | 45, 25 | 47, 12 | 28, 2.1 |
| the bus's peak deviation squared (chosen) | 1.6, 0.6 | 7.0, 12 | 4.8, 5.5 | 1.8, 0.8 |

The best form also removed a column from every sweep. A climb does not find the true maximum, so the
factor has a safety factor. I tested seven cases with three climbs of 400 steps a side and a new
seed. The last column is export + import on M and J at the default load bound.

| safety factor, steps per climb | worst AC excess over the bound, pu | kW |
| --- | --- | --- |
| 1.4, 80 | 0.0022 (Q), 0.0006 (M, Melbourne) | 493, 379 |
| 2.0, 80 | 0.0004 (Q), 0.0002 (Melbourne) | 474, 316 |
| 2.0, 160 (chosen) | 0.0004 (Melbourne) | 475, 319 |
| 2.5, 100 | 0.0001 (Melbourne); a cluster refuses J | 463, 293 |

What remains is on Melbourne's high side with 0.3 kW of load, with the terminal held at the edge of
its band. The default load bounds showed no excess.

## Slack for what the climbs miss

Of 36 further climbs on Melbourne, with 0.1 or 0.3 kW of load, 13 passed the bound, by up to 0.0003 pu.
Twelve of those boxes have one exporter and 37 to 54 importers. They need a factor of up to 0.74, where
the calibration finds about 0.25. The excess is small all the same, and in these climbs another bus
always had a bound above the AC voltage, so no limit was passed.

| option | outcome |
| --- | --- |
| a safety factor of 3 | not tried: 2.5 already refuses CSIRO J |
| all eight starts in each corner search | a wrong guess at the cause: five such climbs found at most 0.28 |
| a constant 0.0005 or 0.001 pu | refuses J, which has less headroom than that |
| 0.0008 pu, or a tenth of the headroom with no device power (chosen) | no network is refused or changes its load bound |

The cost, in kW of export + import, with default planning values and requests of 10 kW:

| network | without | with | change |
| --- | --- | --- | --- |
| Melbourne | 42.8 + 47.7 | 40.8 + 44.4 | -6.0% |
| CSIRO J | 5.3 + 45.1 | 5.1 + 42.6 | -5.3% |
| IEEE European LV | 32.3 + 29.8 | 31.0 + 28.9 | -3.6% |
| CSIRO B | 102.0 + 196.2 | 92.3 + 196.0 | -3.3% |
| CSIRO C, E, F, H | | | -1.3 to -2.6%; export alone -5 to -9% |
| CSIRO A, M, O, Q, U, V | | | within 0.5% |

IEEE European LV needs none of it: without the slack, 12 climbs on its high side stayed 0.001 pu under
the bound. With it, six random boxes and four climbs span 0.9465 to 1.0814 pu in pandapower, with
thermal limits on or off. Those ten share one set of sensitivities, which takes minutes to measure.

## What is still conservative

A study removes most of this: see [study-refinement.md](study-refinement.md).

- Losses use the minimum voltage on every branch. On CSIRO V at the default load bound, the load's
  drop is bounded 2.5% too high, and that is nearly all that AC leaves for devices.
- The rise takes no credit for losses, which matters far beyond the ratings.
- A band hides from the cell that its own imports lower its terminal voltage in its highest corner.
- The feeder carries the worst LV loss that a budget can cause, about 20% of it. A preset feeder whose
  rating binds on import is loaded to 89 to 95% in AC.

These margins now bound only defaults, and are fitted to two boxes: see [defaults.md](defaults.md). Larger stored defaults
[need more](bugs/uneven-stored-defaults.md).
