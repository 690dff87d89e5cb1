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

## What is still conservative

- Losses use the minimum voltage on every branch. On CSIRO V at the default load bound, the load's
  drop is bounded 2.5% too high, and that is nearly all that AC leaves for devices.
- The rise takes no credit for losses, which matters far beyond the ratings.
- A band hides from the cell that its own imports lower its terminal voltage in its highest corner.
  Melbourne, behind a long MV line, appears to lose most from this.
- The feeder carries the worst LV loss that a budget can cause, about 20% of it. A preset feeder whose
  rating binds on import is loaded to 89 to 95% in AC.
