# Feedback from measured voltage

## Problem

Heads collected every home's voltage and only displayed it. A source step of 0.02 pu on `town` held
1.1055 pu to the end of the run, for 7,052 cell-steps beyond the limit. A cell that read 1.13 pu was
still dispatched for more export. With the backstop the same scenario has 160 such cell-steps.

## Where it runs

The plan was a second controller in the feeder head, with a residual voltage in each summary and a
reduction in each grant. That adds a round trip, and needs its own protection against acting twice on
one reading. But a shard holds whole feeders, so the cell head already has every reading, and a lower
limit needs no grant. Both tiers run there, on one function. The version with messages was not built.

Ceilings are logged, and not derived from the inherited limits: a limit between the default and the
model's would not tell a new head that it was a cap. Their differences continue the list of the
ledger's residuals, so old entries decode unchanged, and a calm renewal has no extra byte.

## Method

`tests/control/cell/backstop/support.py`: 120 or 240 homes in 3 cells, true impedances +20%, 10% wrong
phases, readings off by up to 0.002 pu. The source steps to 0.006 pu beyond a limit, at full export, at
no dispatch and at full evening import. Times are to the last physics step beyond a limit in 240 s.
The step comes just before a poll, so the worst phase adds 4 s. Each row has 10 grids and 30 runs.

| phases | devices follow a lower limit | worst time |
| --- | --- | --- |
| 3 | within 1 s | 1.0 s |
| 3 | each within 0 to 15 s | 8.5 s |
| 3 | all after exactly 15 s | 15.5 s |
| 1 | all after exactly 15 s | 15.5 s |

One three-phase run is left out of each row: it stayed at 0.938 pu for 34 s with every import limit
at zero.

Melbourne and ENWL 1-1 (80% solar, 40% EVs, 0 to 15 s devices, 6 runs each) were back within 7 and
14.5 s. Two Melbourne runs left the lower limit again, for 14.5 and 1.5 s, when one home's power stepped
by 4.3 and 1.7 kW. The larger step moved its phase by 0.018 pu. No affordable margin covers that.

## Options and failures

| question | option | result |
| --- | --- | --- |
| release gain, 15 s devices, 16 evening runs | 0.5 of the headroom per period | 2 runs leave the limit again; one oscillates by 0.022 pu |
| | 0.5 per `renewal_s + settle_s` (chosen) | none does; at most 0.005 pu of ripple |
| the only high reading has a wrong phase, 4 runs | trust the record | stays at 1.103 pu or above |
| | then reduce all phases (chosen) | 1.097 pu in two runs and 1.100 pu in two, within 20 s |
| negative sensitivities, ENWL at 0.934 pu | reduce every home with an effect | two of three runs end with all export and import at zero |
| | only where the home's own phase can afford it (chosen) | every run keeps some of both |

The third was a wrong guess. With all phases low, each phase's reading removed the export that
supported the other two.

We also assumed that leases could stop a dispatch. An import limit of zero still lets a dispatch
curtail solar or stop a battery's discharge. So a ceiling may be negative, where it bounds offers and
setpoints only. With this and the previous change together, the two ENWL runs went from 72 s and never
to 0.5 s. They were not measured apart on that network.

## The realistic field

These runs are `wrong-records` on the balanced `town`, seed 17. The step at 90 s takes the sustainable
export from 91 to 71 MW.

| homes | version | lowest export after the step | longest excursion |
| --- | --- | --- | --- |
| direct | each cell sizes its reduction alone | 53 MW | 13.5 s |
| | with credit for the feeder's voltage (chosen) | 66 MW | 13.5 s |
| 70% polled every 60 s | every home has the direct settle time | 6 MW | 18.5 s |
| | each class has its own, a second pass of direct homes, and the credit (chosen) | 40 MW | 14 s |

We had feared that the credit would cost a second `settle_s`. It adds about 1 s per cell, and 13% to the
cell-seconds beyond the limit. With polled homes, the old law took their delay for disobedience, and
kept lowering every ceiling until they polled. At 300 s polls the longest excursion is now 14.5 s.

Disobedient inverters needed no change: the reduction that they ignore decays, and is taken from others.

We built a filter that clipped a lone reading to what its own and unobserved power can explain, so
that a false one would not zero its cell. It left a true lone reading, among frozen ones, at 1.105 pu,
and was removed. The second version counts only readings that have changed since the lone one
triggered. Until there are two, it trusts the lone one 0.006 pu further each period, and those small
reductions move every live meter. With 15 s devices and a false 1.2 pu at the highest home:

| cell | export before | at its lowest now | after 100 s |
| --- | --- | --- | --- |
| balanced | limits of zero | 85% | 96% |
| three-phase | not measured | 96% | 97% |

The true reading among frozen ones is still relieved within 28 s. Two false readings in one cell
corroborate each other, and can still take it to zero.

## What `wrong-records` leaves

On three phases, 324 of 11,250 cell-intervals are above 1.10 pu. In 271 of them, load and disobedient solar alone are
too, and they set the peak of 1.126 pu. The other 53 reach 1.1065 pu, and none is relievable for 30 s. 79% of solar is
curtailed, because such a cell blocks its feeder's export.
