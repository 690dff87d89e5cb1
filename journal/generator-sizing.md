# Sizing generated networks

## Problem

A preset has two opposed requirements. Every one of up to 150,000 cells, on any seed and skew, must
be safe at the load bound with no devices, or the whole grid is refused. Yet the grid must be
constrained for real, or envelopes and the naive designs' failures prove nothing. The band between
them is narrow. From 1.045 pu at no load there is 0.10 pu down to the limit, after the source
tolerance, and a network stiff enough to use only half of that never reaches 1.10 pu at noon.

## Options

1. Draw span lengths and conductors independently. The worst drop is then the tail of a
   distribution, and one cell in 150,000 is enough to refuse `national`. Rejected on paper.
2. Draw, check, redraw. It needs an unbounded loop, and small cells would stay unconstrained, so the
   24-home grids of the fault tests would exercise no voltage band. Rejected on paper.
3. Design each tree: draw the topology, select conductors for the load below them, then scale all
   lengths by one factor so that the worst drop equals a drawn target. The drop is linear in the
   factor, so this is one sweep with no iteration. Chosen.

## Results

The targets (0.020 to 0.036 pu per feeder, 0.030 to 0.044 per cell) came from a hand estimate and
needed no tuning. They give MV almost half of the rise, so that a cell that ignores its neighbours
does break the limit. `ruvela` in AC:

| | skew 0.5, seed 21 | skew 1.0, seed 22 |
| --- | --- | --- |
| feeders above 1.10 pu at noon, uncontrolled | 98.8% | 96.8% |
| MV terminal voltage then, median and highest | 1.021, 1.065 | 1.020, 1.066 |
| lowest evening voltage, 45% and 100% of EVs | 0.935, 0.818 | 0.927, 0.815 |
| default export, 1st, 10th and 25th percentile | 985, 1360, 1500 W | 1024, 1353, 1500 W |
| export released over a fixed 1.5 kW | 2.84 | 2.81 |

All of `national` at skew 1.0 passed the safety check. Building all of `ruvela` takes 0.26 to 0.35 s
on one core, and the `national` layout 0.16 s.

Evening undervoltage needs clustered EVs. A typical evening's load is under half of the bound that
the network is sized for, and 10% of homes at 8 kW adds only 0.8 kW per home. Uptake is therefore
lognormal by feeder and again by cell (sigma 0.7). Even so `town`, with 9 feeders, stayed at 0.958 pu
with every EV charging on the two seeds tried.

The cost of option 3: lengths follow from the electrical target and are unrelated to the cells' map
positions. The median LV span is about 13 m, and a two-cell feeder is some 30 km of steel wire.

## A failure

The largest battery was cut from 8 to 5.5 kW so that a home's whole range fits 32 kW. A test later
found a 37 kW home: the table was a global in another file, Numba had frozen it into the cached
kernel, and its cache checks only the kernel's own file. Constants that kernels read now live beside
them, or are passed as arguments.
