# The features of public feeders

## Problem

The IEEE and EPRI test feeders were refused for features that the importer lacked, and for property names whose values did
nothing. The tests use our own small scripts with the same features. The public files themselves have not been run.

## Line drop compensation

| option | outcome |
| --- | --- |
| only the band | 0.87 to 1.19 pu in OpenDSS when power reverses before the tap moves; 7 of 8 test cases fail |
| widen the band by the installed power | not built. Large requests would look like a violation by load alone |
| credit the line drop that it offsets | not built. It holds only after the tap's delay, and the bound would not be monotone |
| widen the band by the load bound, and per watt of the zone's budgets | chosen. It costs `compensated-feeder.dss` 5% of its limits |

The simulator's feeder carries each cell's power on three equal phases, so a compensator adds the cells' negative and zero
sequences to get its own phase's current. Its taps are within one step of 0.125% of OpenDSS's, for four kinds of transformer.
Voltages differ by up to 0.007 pu where cells are connected phase to ground; the simulator has no zero-sequence voltage
between cells.

## Other features

| feature | cause of the refusal | now |
| --- | --- | --- |
| a grounded capacitor | the comparison left out its zero-sequence current | included, and the impedance above it is divided by 1 - \|Z Y\| |
| an earth electrode at a primary | only node 0 was a return | referred to the secondary |
| `CVRwatts`, `CVRvars` | their names | each scales only its own power, since a common cube would inflate watts by a fifth |
| a series reactor | none: it silently had the 4.6 A rating of its default `kvar` | no rating unless stated |
| a delta secondary with no load | no neutral | left out |

We accepted a `VLimit` above the band, guessing that it could only lower a voltage. The differential check found 0.0097 pu
beyond a limit: above `VLimit`, OpenDSS aims at that limit and not at the band. It is refused again.

## The differential check

| format | files | accepted | beyond the tolerance |
| --- | --- | --- | --- |
| OpenDSS, seeds 3,000 to 5,399 | 2,400 | 1,219 | 4 |
| pandapower, seeds 0 to 149 | 150 | 72 | 0 |

Seeds 3744, 3928, 3972 and 4746, and 1938 of an earlier run, exceed it with 0.06 to 0.08% against 0.05%. In each, assumed load
alone overloads a branch. Three give the same excess on 0.3.0 with the new features removed, 1938 gives it without them too,
and 3972 did not recur in other random states. The engine also crashed in three long runs, at points that did not reproduce.

## Five lookalikes

`checks/workloads/american_feeders.py` generates a feeder with the features of each. The last column is a cluster at noon, 24 s
after its start, in virtual time. The audit finds no violation in any.

| like | homes | OpenDSS, from 1% of the file's load to all | the planning bound | a cluster's solar output |
| --- | --- | --- | --- | --- |
| IEEE 13 | 9 | 0.972 to 1.045 pu | 0.64 to 1.29, at 0.5 kW a home | 100% |
| IEEE 34 | 6 | 1.000 to 1.087 | 0.79 to 1.23 | 56% |
| IEEE 123 | 12 | 0.994 to 1.019 | 0.84 to 1.15 | 100% |
| IEEE 8500 | 1,200 | 0.991 to 1.050 | 0.81 to 1.21, with `--load-kw 1.5` | 17% |
| EPRI ckt5 | 1,415 | 0.974 to 1.054 of 240 V | 0.94 to 1.17 of 230 V, likewise | 31% |

The first was refused as implausible, which was a false cause: that check bounded its MV loads and capacitors as the defaults
do. It now leaves them out, as the manual said. An MV load of a wrong size withholds capacity, and no longer refuses the file.

## What remains

All five import, but **their defaults and studies are zero,** and the large ones get little from readings. The causes are in
the envelopes:

- The planning bound lets each phase of a balanced load or capacitor vary by itself, through mutual impedances that the
  folded zero sequence has enlarged. Without any MV load on one or two phases, the first feeder's lines still raise it by 0.12 pu.
- Unbalanced MV power counts twice: in that matrix, and in the bound on imbalance.
- A cluster reserves the whole range of unmetered power as a change. Nine capacitors make that 0.095 pu on the fourth feeder,
  whose room is 0.04 pu, so only the minimum headroom remains.
