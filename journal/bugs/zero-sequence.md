# The zero sequence between cells

## Problem

The importer added |Z0| to the negative sequence of shared MV branches, as a bound for the planning model. The simulator
and the audit used the same matrices as the truth. With 1 kW from each home of one MV phase, the other phases moved by
the wrong amount, and sometimes the wrong way. The lease rows also had to bound a term that is known.

`python -m checks.importers.coupling`, largest error of a home's voltage change against OpenDSS, in pu:

| | M1 | ckt5 | IEEE 8500 | p1rdt12732 | p7udt173 | SMR8 |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 0.0093 | 0.0159 | 0.0493 | 0.0507 | 0.0478 | 0.0007 |
| now | 0.0002 | 0.0008 | 0.0021 | 0.0001 | 0.0005 | 0.0007 |

Reading the code showed five more errors with the same cause, that the MV network had no true phases:

- The audit's MV voltages and currents had no zero sequence. Behind a delta-wye substation, their negative sequence was
  also 60 degrees off, so it acted with the opposite sign.
- Single-phase MV loads and capacitors did not unbalance any cell.
- Half of a single-phase cable's charging, at its three-phase end, counted as balanced: 0.014 pu for 180 kvar.
- Unequal regulator taps gave cells only the negative-sequence half of their difference.
- The power of a skipped single-phase cell moved to MV phases A and B, whichever phase supplied it.

## Options

| option | outcome |
| --- | --- |
| keep the folded matrices, store Z0 beside them, and subtract it again where it is known | The prototype. It gave up for any delta winding, and an edit of the tables would have to keep two columns consistent |
| put the true Z0 into the MV matrices | Rejected by reading, not run. A matrix cannot stop at a delta winding, and `compute_phase_rating_va` would apply the LV neutral's stability limit to MV lines |
| true Z2 in the matrices, and a separate zero-sequence network with a flag for each branch and cell | Chosen. One kernel solves both sequences |

The power flow is exact for any mix of windings. The rows are sums along a tree, which cannot leave one cell out of
one sequence. So they are exact only if every cell of a source shares one ground, and keep the bound otherwise. The planning
bound is |Z2| + |Z0| as before, but now also on branches that supply one cell.

The current of fixed MV power is taken at the positive-sequence voltage. A 200 kW single-phase load that pulled its
phase to 0.98 pu left an error of 0.002 pu.

## What it costs

Unmetered single-phase MV power now counts with its zero sequence, which the rows had left out. On the IEEE 34 look-alike,
with a 160 kW single-phase load, the bound on the difference between two phases grows from 0.028 to 0.051 pu. Its homes keep
36% of their solar power, where a test had required 40%. That bound also passes per-phase regulators, which remove most of it
once they have settled. Counting three-phase power with no zero sequence narrowed an unread phase's estimate
from 0.107 to 0.089 pu at light load.

## Stored grids

Z0's angle is lost in a grid of an earlier release, so no migration can restore it. Such a grid has no `Grounding` record,
and the rows infer the same bound from its matrices as before. That bound now also covers unmetered single-phase power, which it
had left out. Its simulation keeps the old error until it is imported again.
The compiler version is 5, so that an earlier release refuses a new bundle, which it would read as having no zero sequence.

## Two 120 V loads of one customer

SMART-DS writes a customer as two equal loads, one on each half of a winding. Each became a home, with its own solar
system and its own appliance reserve on a 120 V half. Equal loads on opposite halves of one bus are now one home. Unequal
ones stay apart: a home's power divides equally, so joining them would hide an imbalance that the file states.
