# Three-phase presets, and compiling 15,000 of their cells

## Problem

The presets were balanced, so nothing at scale had negative sensitivities. And a three-phase cell's
margins took 1 to 8 s to calibrate, which is hours for Ruvela. The budget is 60 ms a cell.

## The networks

I computed the home-to-home sensitivity matrix of public networks, and of 25 cells of `town` (seed 3,
`size_skew = 1.0`; the median cell is shown).

| network | homes | own rise, median and largest (V/kW) | negative entries | largest positive row sum (V/kW) | negative over positive sum |
| --- | --- | --- | --- | --- | --- |
| four ENWL feeders | 55-175 | 0.47-0.55, 0.88-1.23 | 66-67% | 8.2-13.5 | 0.42-0.46 |
| CSIRO J | 87 | 0.33, 0.77 | 31% | 10.7 | 0.18 |
| CSIRO Q | 109 | 0.83, 1.75 | 37% | 20.7 | 0.44 |
| Melbourne | 114 | 0.45, 0.81 | 42% | 6.4 | 0.37 |
| preset lines as they are, R0 = 1.8 R1 | 183 | 0.14, 0.49 | 66% | 3.3 | 0.15 |
| lines twice as long, R0 = 3.5 R1 (chosen) | 183 | 0.37, 1.41 | 66% | 8.5 | 0.36 |

The first attempt took the median R0 / R1 of the public files' summed lines. That was a wrong guess:
it gave a third of the real coupling between phases, probably because service cables dominate the sum
and couple nothing. The balanced presets are also three times as stiff as real circuits.

The chosen circuits share a property of the real ones: at the default planning bound, load alone can
break a limit in nearly every cell. I did not size them to pass, because that would be the soft world
again. Their defaults are mostly zero, and their capacity comes from measurements.

The three-phase grid is derived from the balanced one, so that the released generator's output is unchanged.

## The calibration

The hill climb and the corner search are now kernels. Each step also does less: one corner search
from the best corner so far (or, three times in ten, from a random start) instead of two, and halving
plus one bisection instead of nine bisections, because a factor hardly depends on its box's scale.

With 0.3 kW of load and 3 climbs of 160 steps, `build_models` fell from 0.98 to 0.05 s on CSIRO J, from
1.65 to 0.25 s on Melbourne, and from 7.2 to 2.9 s on ENWL 14-1, which has 2,348 buses.

The first version was weaker than the old search, and a test showed it. It solved the node with the
highest bound including the margin, which is a leaf. The highest factor is at the junction above it,
where the same rise meets a lower peak: CSIRO V's export margin came out at 0.33 instead of 0.71. With
the node chosen by its linear bound, both searches give 0.71.

One difference remains. On Melbourne, 2 of 6 long climbs of the old search reach a box with one
exporter and 37 importers, and none of the new one's 6 did. Neither calibration covers that box. It passes
the margin by 0.0001 pu, an eighth of the slack, and is now a fixed test case. On V, J and M, six long
climbs of the old search found no box beyond the new margins.

I then tested each setting against further climbs of 600 steps with another seed (12 a side; 3 on each
of 15 preset cells). The table has the least distance that they left between the AC voltage and the
bound, in 0.001 pu. The bound includes a slack of up to 0.8.

| climbs x steps | ms per preset cell | presets | J | M | Q | V | Melbourne |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 x 160 | 111 | 0.80 | 0.51 | 0.94 | 1.64 | 0.85 | 1.02 |
| 2 x 100 | 58 | 0.80 | 0.49 | 0.76 | 1.64 | 0.81 | 1.00 |
| 1 x 160 | 60 | 0.80 | 0.48 | 1.05 | 1.64 | 0.83 | 1.01 |
| 3 x 60 | 35 | 0.80 | 0.48 | 0.34 | 1.64 | 0.81 | 0.99 |
| 2 x 50 | 28 | 0.80 | 0.48 | 0.97 | 1.64 | 0.85 | 1.00 |

No setting was unsafe, and only M, with 58 homes, varied with the climbs. A climb therefore has
10,000 steps over the home count, from 60 to 160.

Not built: sharing the highest factor among a feeder's cells. It needs fewer steps, but one odd cell
would cost all its neighbours capacity.
