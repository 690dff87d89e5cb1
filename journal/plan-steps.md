# The longest step of a plan

**Problem.** The last step of a plan ran the reserve for a dispatch and all stores without yielding. On a three-phase shard of 250,000 homes with curves,
70% of them polled, it took up to 823 ms of CPU, against a failure timeout of 250 ms.

**Decision.** A plan yields between its sweeps, and still replaces its limits in one step. An overloaded node serves all other tasks at each yield, so a shard
joins as many steps as its homes fit into 20,000. Planning one feeder at a time would bound every step at any size, but needs all arrays by feeder.

| longest step in ms of CPU, in single runs on a busy machine | before, 250,000 homes | after, 83,000 homes |
| --- | --- | --- |
| plan | 823 | 14 |
| state estimate and the start of the curves | 99 | 44 |
| check of a round | 108 | 34 |
| offers | 98 | 42 |

Only the plan changed. The other three exceed 50 ms on a shard of 250,000. The offers are one step because a dispatch reads their arrays while they are updated in place.
