# One rule for doubtful readings

**Problem.** A reading was either ignored or believed by its whole feeder. A false voltage among frozen meters stopped the feeder's export for a round. One from a polled
home stopped it for 100 s, and a false load of 100 kW stopped its import for good. An outlier counted in steps of 0.01 pu times 8.5, which were fitted to the tests.

**Decision.** Plans and grants use a state without the unconfirmed readings, and each round is checked in a second state with them. That check already lowers only a
cell's own limits, and already refuses growth that worsens another cell's row. So the rule needs no change in the planner or the ledger, and costs nothing while no reading is in doubt.

| option | outcome |
| --- | --- |
| Count the reading only in its own cell's rows, in one state | Tried earlier. The feeder relieves that cell, so the others still fall |
| Count an outlier in full from its first sample | Where the other meters are constant, one false reading took 24% of its cell's export for two rounds. The tests allow 20% |
| 0.02 pu in its first sample, and then in full | A false low reading moved no meter in that round, and then cost as much |
| 0.02 pu, the largest gap of a reading that is believed anyway, and doubling | Chosen |
| Confirm a power only by its own samples | Not run. A wrong multiplier changes in every sample, so the neighbours' voltages also confirm or contradict it |
| Drop a frozen outlier, as before | Its cell's export returned while the meter could be saturated. It now stays unconfirmed |

**Result.** In the three cases, other cells keep 99% of their limits beside the frozen meters, and over half in the other two, which is what their tests require.

**Cost.** A reading that is never confirmed or contradicted stops its feeder's growth in that direction until the meters are repaired. Two tests measured the other cells'
limits from before a cell's meters froze. The plan moves 1.5% of them to that cell when they freeze, and they can no longer grow back, so both tests now measure from the freeze.

**What remains.** A false power of under 20 kVA is believed. So is a larger one that changes, on a cell too stiff or too sparsely metered for its voltages to contradict it.
A cell with one or two readings has no outliers, so a false one there still restricts its feeder.

**Relief that settles far inside the limit** has another cause. After a step to 0.934 pu at 19:00, no cell is in an excursion and no reading is in doubt. The limits leave
0.042 pu on one phase and on three. With a change bound of zero they leave 0.017 and 0.039 pu. So it is the reserve on one phase, and on three probably the box's mixed corners.
