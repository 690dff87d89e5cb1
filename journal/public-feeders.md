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

## What remains

Two generated feeders of 1,100 homes, built like IEEE 8500 and EPRI's ckt5, pass the reader and the comparison with OpenDSS.
When this was written, the check at no load then refused them: it bounded them at 0.774 to 1.273 pu and at 1.134 pu, where
OpenDSS gives 1.036 to 1.110 and 1.078.
Both import now, because that check no longer adds the bound on imbalance. At the default load bound every default is
withheld, so they get capacity only from readings or a forecast. See [defaults](defaults.md).
